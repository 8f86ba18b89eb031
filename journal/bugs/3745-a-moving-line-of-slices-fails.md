# 3745: a moving line of slices fails

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** With no fault, many workers of one small host each fetch a slice over a slow link. Those whose turn comes after 45 s raise `Unavailable`. Whole fetches wait.

**Cause.** `Calls::wait` gives a whole fetch time for the bytes ahead of it, but `Waiting::Part` only time for its own. The release has it too, and the fix of bug 3511 missed it.

**Fix.** A fetch's limit allows for all the parts that this host is waiting for, as it did for whole values.

**Test.** `test_slices_wait_their_turn_behind_bytes_that_are_on_their_way`, in `tests/fetches/test_slices.py`.
