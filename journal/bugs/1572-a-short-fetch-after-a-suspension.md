# Bug 1572: a short fetch times out after a suspension, while another host is still stopped

**How it showed.** A worker stopped at 0 s, and the rest of its job at 5 s. It went on with its node at 31 s, and one other host at 33 s. A `fetch(timeout=0.5)` of a value on its own host raised `Timeout`, three times of three. It breaks promise P61, by which no call fails for a suspension. Nothing is lost, and a retry works.

**Found by.** A tester of the second fix of [bug 800](800-a-nodes-pause-spares-its-worker.md), which caused it.

**Cause.** A worker that was paused for 30 s has no lease until its node has judged the pause. The node waits up to a second for a peer that does not answer, and that counts towards the call's `timeout`.

**Given up.** Leaving that wait out of a `timeout` would break the promise that a call keeps to it, since the process is running meanwhile. We did not build it. The fix of bug 800 stays, since that bug was a wrong answer.

**Test.** `test_a_short_fetch_does_not_wait_for_a_host_that_is_still_suspended`, in `tests/membership/test_suspension.py`, is expected to fail.
