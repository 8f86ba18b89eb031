# Bug 242: a restore freed a checkpoint that had been unpublished and published anew

**How it showed.** A name was unpublished and published again after a backup, and the keepers of its old object died. After a rollback and a restore it raised `ValueLost`, and the new object was freed.

**Found by.** A tester of the operator's tools.

**Cause.** A record that is removed counts its revisions again from the view's first. So within one view the newer edition had the lower revision, and the backup's lost edition stood.

**Fix.** An edition that is lost gives way to a confirmed one of the same view that the record knows nothing of. Any other edition of a removed record has been ended, and never stood.
A record that was restored without some keepers knows nothing of their editions, so theirs do not stand in place of a later one. And the members remember each `unpublish` ([bug 305](305-unpublish-without-its-keepers.md)).

The backup may have an earlier edition than the one that was removed. So each edition names the first of its **run**, which is those that replaced one another since the name last meant nothing.
An `unpublish` ends the run up to the edition that it removed, and the members remember that. A restore discards a lost edition of a run that has ended. It does not judge one that is kept by that.

A finished removal is in no record, so a node that joins asks the three oldest members for theirs. It then outlives the restart of every host in turn.
A node makes no review while the names are unsettled, so it was handed nothing then, and restarts in turn brought a name back (bug 605). It now asks those three at once for all that they remember, editions too.

**Given up.** If no member remembers the `unpublish`, and the name was not published again, it comes back. It raises `ValueLost` until it is unpublished again. `a_restore_brings_back_no_unpublished_name_whose_keepers_have_died` shows it.
No fix is possible. Take hosts A, B and C, a name whose object A and B keep, and a backup of the registry. C is cut off from everything for a few seconds.

1. A worker on A unpublishes the name, which must work with one host silent. A and B die, and the registry goes back to the backup.
2. The same happens, but nobody unpublishes.

C and the backup are all that is left, and are the same in both. The first needs `NotFound`. The second needs `ValueLost`, or a program would take a lost checkpoint for one that was never made, and start afresh.
So a restore gives the answer that hides no loss.

**Cost.** An edition and the note of an `unpublish` each have a new field. A node's first review waits for those three, or for their silence. While the names are unsettled, it asks again every 4 s until all three have answered.

**Test.** `a_restore_prefers_a_name_that_was_published_anew_to_its_lost_edition_in_a_backup` in `crates/protocol/tests/old_records.rs`.
`test_an_unpublished_name_stays_so_though_its_keeper_dies` and `test_a_lost_edition_does_not_give_way_to_an_older_one_whose_keeper_returns` in `tests/test_restore_races.py`.
`test_a_backup_with_an_earlier_lost_edition_undoes_no_unpublish` there fails without the rule about runs.
`test_an_unpublish_outlives_the_restart_of_every_host_in_turn` in `tests/names/test_published_under_faults.py` fails unless removals are handed on.
For bug 605, `test_an_unpublish_outlives_restarts_while_the_names_are_unsettled` in `tests/test_restore_races.py` and `test_a_lost_name_outlives_restarts_while_the_names_are_unsettled` in `tests/test_repeated_restores.py` fail without the fix.

**Attacked.** A tester reran the first case, which passes, and broke the fix on real processes. After a restore without the keeper of day 1, the keeper of day 2 died and the other came back.
`lookup` gave day 1, where it had raised `ValueLost` before the fix. The tester added the rule for such keepers. Another read that rule and reran its test, and found nothing.
Another only read the argument for giving up, and agrees. Only an `unpublish` that waited for every member could part the two histories.
A later tester reran its tests, and saw the one about runs fail without that rule, in the case where the name is not published anew. The argument for giving up holds where all who heard of the `unpublish` die at once. It does not cover hosts that are restarted one at a time: with three restarted 5 s apart, a backup brought the name back as `ValueLost`. So a node that joins is now handed the others' removals.

**Attacked again.** Another tester saw the test of the hand-over fail without it. A removal outlived the restart of three hosts in turn in four cases: with its keeper restarted or away, and an old or an emptied registry. But nothing is handed on while the names are unsettled, and the unpublished object then came back, twice of twice (bug 605). A removal that came to nothing is handed on too (bug 606).

**Attacked again.** A tester reran the case of 605 once, which passes, and saw the new test for a lost name fail without the fix. Random walks with 14 restarts and 37 departures or returns of a keeper brought no name back. A node inherits editions only while the names are unsettled, so a restart at another time still forgets that one was published, three times of three (bug 831). Elders that fall silent during the hand-over were only read.
