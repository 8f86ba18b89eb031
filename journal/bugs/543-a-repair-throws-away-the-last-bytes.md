# Bug 543: a repair throws away the last good bytes of a lost value

**How it showed.** Both spilled copies of a value were damaged, and found so. A third host had fetched it earlier, and could still read it. A keeper was drained, and that host took its place.
Its `fetch` and `publish` then raised `ValueLost`, though [the promises](../../docs/reference/promises.md) say that no bytes are thrown away. An array that it had fetched stayed right.

**Found by.** A tester of the operator's tools.

**Cause.** A newcomer that was told of a lost value discarded any copy that it had (`Keeper::lose`), so as not to bring the value back for other hosts.

**Fix.** It keeps a whole copy as a spare, and *withholds* it: peers are told that it lacks the value, in memory and on the disk, just as before. Its own workers can fetch it, and `publish` saves it again.
A pull that is under way still starts over. The copy is served again if it becomes carried, or if a later owner never heard of the loss, so that no fetch was told of it.

**Cost.** None. It is a spare, and is evicted like any other.

**Test.** `test_a_newcomer_keeps_its_own_copy_of_a_lost_value` and `test_it_serves_that_copy_to_no_other_host`, in `tests/keeping/test_spilling.py`, fail without the fix.

**Attacked.** A tester reran the case, which passes, and saw both tests fail without the fix. In eleven variants, with the owner killed, restarted or paused, and the newcomer pressed for room, drained or expelled, no other host ever got a value that had been called lost, and nothing was left. Its own worker could read it in all but two, in which the spare was evicted or its host expelled.
But if the damage has not been found yet, a newcomer still discards the last good bytes when it had once spilled them, or has no room to keep them (bug 842).

The oracle is nearly as strict. It judges the withholding as it did the discard, and a keeper that fails to withhold is caught on both of the seeds named. But `check_is_kept` and `check_mended` use `Cluster::has`, and so still count a withheld copy as present, contrary to journal/runs/test-changes.md. With that tightened, 1,000 seeds pass. They withhold only six times and serve again once, so a node that never serves again passes them too.
