# Bug 600: a rollback during a restore undid an `unpublish` for good

**How it showed.** A name whose keeper had died was unpublished. The registry went back to before that during a restore, after the names were read and before anything was written.
The name was listed again and raised `ValueLost`, and a second restore changed nothing.

**Found by.** A tester of the fix for [bug 513](513-a-failed-unpublish-strikes-later.md).

**Cause.** The restore raised the leases of a registry whose names it had never read, which then looked sound. That is old, but a second restore used to mend it.
Since the fix of bug 513, no remembered removal counts against a sound registry.

**Fix.** A restore raises a lease only from what it was before the names were read. If one is too low and has changed since, it begins again.

**Cost.** Such a restore takes twice as long.

**Test.** `test_a_rollback_during_a_restore_undoes_no_unpublish` in `tests/test_restore_races.py` fails without the fix.

**Attacked.** A tester read the change, and ran two loads of 70 s with 127 rounds of restores, beside rollbacks, pauses, kills and rival restores. About 28,500 calls gave no wrong answer, and no restore hung. The loads did not count how often a restore began again.
