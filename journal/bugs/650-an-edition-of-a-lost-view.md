# Bug 650: a lost edition of a lost view displaced a later, confirmed one

**How it showed.** With `--copies 1`, two hosts lost the registry for a few seconds. Two more joined, and another published day 1. Those three died as the registry was emptied.
After a restore, day 2 was published and looked up. When day 1's keeper was declared dead, the name raised `ValueLost`, and day 2 was freed. That happened in four runs of four. It did too with a backup that had a day 0 (bug 651).

**Found by.** A tester of the fix of [bug 601](601-a-name-comes-back-from-an-earlier-run.md), which caused it. The fix of [bug 511](511-an-older-edition-for-a-lost-one.md) caused 651.

**Cause.** Editions are put in order by their views. The two hosts had been told of day 1, but had never read its view. So the restore used that view's number again, and day 1 looked the later.

**Fix.** A member that is told of an edition of a later view than its own remembers it only as told, and not as published (`News::as_heard_in`). Such an edition, if it is lost, displaces nothing. The same goes for what a review finds, which was missed at first (bug 660). A review raises it once the member has that view.

**Cost.** Until that review, bug 511 remained for an edition whose view none of the surviving members had read when they were told of it. Such an edition now displaces the one that it names as replaced, and no other.
`test_a_lost_edition_of_a_lost_view_gives_way_to_no_older_one` in `tests/test_repeated_restores.py` fails without that.

**Test.** `test_an_edition_of_a_view_that_was_lost_displaces_no_later_one` and `test_an_edition_of_a_lost_view_displaces_no_later_one_of_its_run`, in `tests/test_restore_races.py`, fail without the fix.
So does `test_nor_does_an_edition_of_a_lost_view_that_a_review_has_found`, for bug 660.

**Attacked.** A tester reran the cases of 650 and 651 once each, and both passed. But a review gave the same standing without the check: with the survivors' reads of the view held up and their review let through, day 2 was freed in 3 runs of 3, and in neither of 2 with the review held too (bug 660). A left-out host that comes back with its memory was only read, and the new tests were not run without the fix.

**Attacked again.** A second tester reran the cases of 650, 651 and 660 once each, which pass, and saw the three tests fail without the fixes. A record that is recalled from a lost view keeps that view's revisions, so its later editions are never held as published. With the rule of bug 516, a restore then frees a confirmed one, four times of four (bug 832).
