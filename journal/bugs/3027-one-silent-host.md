# Bug 3027: one silent host lost the checkpoint

**Found by.** A model that tested the operator's tools.

**How it showed.** With one of two hosts paused, every array could be fetched, but the save failed after 45 s.

**Cause.** Reading a name waits for an absent keeper for as long as no host can replace it.

**Fix.** During the last save the launcher declares an expelled keeper dead, if `status` shows that no name needs it. The wait itself is unchanged: a plain `save` or `lookup` still needs the host's return, or `expel --dead`. The first test passed on the old code too, until the silent host had published a name itself.

That wait breaks no promise. [Promise 1](../../docs/reference/promises.md) has always said that ticket calls wait for a silent keeper in a cluster of two, and reading a name is one. The call ends with an error, nothing is confirmed, and the names and the earlier save stay.

**Test.** `test_the_last_save_does_without_a_silent_host_that_none_can_replace`, in `tests/saves/test_checkpoints.py`.
