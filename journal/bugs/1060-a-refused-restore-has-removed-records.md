# Bug 1060: a restore that was refused had already removed a rival view's records

**How it showed.** The registry went back to a backup of another history, and a member had a link with a node whose join it had not read. The restore was refused for that, but the backup's leases and names were gone.
An operator who then chose that other history had an emptied registry to restore.

**Found by.** A tester of the fix for [bug 950](950-a-backup-of-a-lost-view-frees-a-checkpoint.md), by reading. It was then shown on real nodes.

**Cause.** The records were removed before the members were asked what they had heard of.

**Fix.** They are removed after the last check that needs the operator's word. A restore that fails later, as when a member stops answering, still leaves them removed, and is to be run again.

**Cost.** None.

**Test.** `test_a_restore_that_is_refused_removes_nothing` in `tests/test_repeated_restores.py` fails without the fix.

**Attacked.** A tester saw the new test pass, and fail on the old code. The change was otherwise only read: the refusals that ask for the operator's word all come before the removal.
