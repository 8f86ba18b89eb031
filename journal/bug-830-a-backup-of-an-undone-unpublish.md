# Bug 830: a backup of an `unpublish` that a restore had undone freed the checkpoint

**How it showed.** A backup was made just after the commit of an `unpublish`. Its node died and the registry was emptied, so the call failed. A restore gave day 1, which was looked up.
The registry then went back to that backup. The next restore removed the name, and freed day 1.

**Found by.** A tester of the fix for [bug 516](bug-516-a-failed-publish-comes-back.md).

**Cause.** The restore passed over the removal, but the backup's record still had day 1 as a discard, which the sweep ended.

**Fix.** A record that discards an edition for which a restore has vouched since counts as if there were none (`Evidence::contradicts`). The name is then rebuilt from its keepers and the members, as on an empty registry.

**Cost.** None.

**Test.** `test_a_backup_of_an_unpublish_that_a_restore_undid_frees_nothing` in `tests/test_repeated_restores.py` fails without the fix.
