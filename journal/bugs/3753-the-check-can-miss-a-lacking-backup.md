# Bug 3753: `moorings check` can miss a build that confirms a put before its backup has it

**Found by.** CI, once.

**How it showed.** A run of the build with the flaw `SavedWithoutBackup` killed three nodes just after a put, and every promise held.

**Cause.** Not traced. The worker hands the value over and flushes before the kill, so the backup probably had its bytes by then. We don't know whether a fix made that likelier.

**Open.** It is untried to hold the backup's bytes back until the kill.

**Test.** That case of `test_a_broken_build_is_caught`, in `tests/faults/test_check.py`, is an expected failure that mostly passes. Until this is fixed, nothing demands that the check catches that flaw.
