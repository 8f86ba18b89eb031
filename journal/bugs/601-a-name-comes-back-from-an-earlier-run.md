# Bug 601: a restore brought back an unpublished name, from an earlier run

**How it showed.** With `--copies 1`, the registry was emptied and restored while day 1's keeper was away. Day 2 was published, that keeper died, and the name was unpublished.
After another loss and restore the name was listed, and raised `ValueLost`. If day 2's keeper died instead and the other came back, `lookup` gave day 1 (bug 603).

**Found by.** A tester of the fixes for bugs [511](511-an-older-edition-for-a-lost-one.md) and [512](512-late-news-displaces-an-edition.md). The second had caused it.

**Cause.** The first restore left no record, so day 2 began a new run, though nothing had ended day 1's. The members ordered editions only within a run.

**Fix.** Revisions of different views are in order whatever their runs. So an edition that was published makes the members forget those of earlier views, and if it is lost, displaces one that is kept.

**Cost.** For each edition that is published, a member looks through all that it remembers of that name.

**Test.** `test_an_unpublished_name_does_not_come_back_from_an_earlier_run` and `test_a_lost_edition_of_a_new_run_does_not_give_way_to_an_older_one` in `tests/test_restore_races.py` fail without the fix.

**Attacked.** A tester showed that a restore can use view numbers again, so that a lost edition of a later number is the older one. With the fix of bug 603 it displaced a confirmed edition, which was freed, in 4 runs of 4, and in none of 3 without it (bug 650). Within one run that happens without this fix too (bug 651). The part that makes members forget earlier editions was only read, and run under load.
