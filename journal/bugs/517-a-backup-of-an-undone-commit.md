# Bug 517: a backup of a commit that a restore had undone dropped a confirmed checkpoint

**How it showed.** A backup was made just after the commit of day 2. The registry was emptied and restored, so that `publish` failed, and its object was freed. Later the registry went back to that backup.
After the restore `lookup` raised `NotFound`, though day 1 was confirmed and whole.

**Found by.** The developer of the fix for [bug 510](510-a-late-edition-drops-the-name.md).

**Cause.** The backup had day 1 as a discard, so the restore passed it over. Its own current edition had been ended, and that left nothing.

**Fix.** If the keepers no longer have a record's current edition, what the record has replaced counts as it would in an emptied registry. The newest confirmed edition that was not unpublished stands.

If the keepers of day 2 had died since, nobody could say that they no longer had it. It stood as lost, and day 1 was freed (bug 602).
The rule of [bug 516](516-a-failed-publish-comes-back.md) mends that: the first restore has vouched for day 1, at a later revision than day 2's. That holds even if it never knew of day 2.

**Cost.** That of bug 516.

**Test.** `test_a_backup_of_a_commit_that_was_undone_drops_no_checkpoint` in `tests/names/test_published_under_faults.py` fails without the fix.
For bug 602, `test_a_backup_of_an_undone_commit_whose_keeper_died_drops_nothing` in `tests/test_restore_races.py` does, and in `tests/test_repeated_restores.py`,
`test_a_backup_of_a_commit_that_no_restore_knew_of_drops_nothing` and `test_a_backup_of_a_first_commit_that_no_restore_knew_of_brings_no_name`.

**Attacked.** A tester saw the test fail without the fix, and the same case on a script of their own. Day 1 also stood when its keeper was away during the restore (once), and when day 2's was (three times). If day 2's keeper has died by then, the restore still frees day 1 and the name raises `ValueLost`, three times of three, as it did before the fix (bug 602).

**Attacked again.** A tester reran the case of 602 once, which passes, and saw the two new tests fail without the fix. No way was found to make a backup of an undone `publish` free the object before it; further relatives were only read. A backup of an undone `unpublish` does free it (bug 830).
