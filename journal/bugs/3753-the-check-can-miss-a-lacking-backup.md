# Bug 3753: `moorings check` can miss a build that confirms a put before its backup has it

**Found by.** CI, once.

**How it showed.** A run of the build with the flaw `SavedWithoutBackup` killed three nodes just after a put, and every promise held.

**Cause.** The worker hands the value over and flushes before the kill, and that races with the backup's copying of 32 MB over loopback.
In three runs, the kill came in time 1, 2 and 3 times of 3. So about one run in 27 misses all three.

**Fix.** The episode `slow-and-restart` caps the host's links first, so that the copy takes 2.7 s. In three runs all 9 kills came in time, and two runs of a sound build held.
It is one of the default faults.

**Test.** That case of `test_a_broken_build_is_caught`, in `tests/judges/test_check.py`, has this episode. The run `slow-backups` has it on the sound build.
