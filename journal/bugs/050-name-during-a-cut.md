# Bug 50: during a cut, messages went to a name's replaced holder

**How it showed.** The new holder's host was cut off from the other hosts. Eight seconds after the take-over, a send to the name reached the old holder.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A node remembered a name until the claimant's node announced otherwise, and a cut holds that announcement up.

**Fix.** Each claim also raises one number in the registry. A node that remembers any name reads that number every 400 ms, lists the names if it has risen, and tells its workers of each that has changed.

**Cost.** A named `connect` takes three more calls to the registry, and a lookup one more. A node that remembers a name makes 2.5 more reads a second. The registry has a new key, `claims`.

**Test.** `test_senders_follow_a_name_to_a_host_that_they_cannot_hear` in `tests/names/test_workers.py`.

**What remained.** A sender whose own node is paused, or reaches neither the registry nor the new holder, can't learn of the take-over. That was [bug 137](137-sender-that-cannot-learn-of-a-take-over.md), and such a sender now waits.

**Attacked.** A second reader went through the orders in which swaps, numbers and lookups can come, and found no hole. That was by reading; the test and the script that first showed it were rerun under load.
