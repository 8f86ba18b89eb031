# Bug 830: a backup of an `unpublish` that a restore had undone freed the checkpoint

**How it showed.** A backup was made just after the commit of an `unpublish`. Its node died and the registry was emptied, so the call failed. A restore gave day 1, which was looked up.
The registry then went back to that backup. The next restore removed the name, and freed day 1.

**Found by.** A tester of the fix for [bug 516](516-a-failed-publish-comes-back.md).

**Cause.** The restore passed over the removal, but the backup's record still had day 1 as a discard, which the sweep ended.

**Fix.** A record that discards an edition for which a restore has vouched since counts as if there were none (`Evidence::contradicts`). The name is then rebuilt from its keepers and the members, as on an empty registry.

**Cost.** None.

**Test.** `test_a_backup_of_an_unpublish_that_a_restore_undid_frees_nothing` in `tests/test_repeated_restores.py` fails without the fix.

**Attacked.** A tester reran the first case, which passes, and saw the new test fail on the code from before the fix. Three short random walks of publishes, unpublishes, restarts and 24 restores from earlier backups gave no wrong answer in 148 reads. The tester only read whether a record that is not from a backup could be taken for contradicted, and found no way. A backup that was made in views that were lost can still free a later checkpoint, as it could before (bug 950).
