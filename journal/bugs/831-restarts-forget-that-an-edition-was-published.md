# Bug 831: after a restart, a restore gave an older edition in place of a lost one

**How it showed.** As in [bug 511](511-an-older-edition-for-a-lost-one.md), day 2 was published while day 1's keeper was away. The third host was then restarted. Day 2's keeper died as the registry was emptied, and after the restore `lookup` gave day 1.

**Found by.** A tester of the fix for that bug.

**Cause.** The record stays unfinished while day 1's keeper is away, and does not show that day 2 was confirmed. Only the members knew that, and a node that joined asked them for removals alone.

**Fix.** A node's first review also asks the three oldest members what they remember of the editions in unfinished records.

**Cost.** One more question to three members, when a node joins beside an unfinished change.

**Test.** `test_a_lost_edition_gives_way_to_no_older_one_after_a_restart` in `tests/test_repeated_restores.py` fails without the fix.

**Attacked.** A tester reran the first case, which passes, and saw the new test fail on the code from before the fix. Three short random walks with 6 restarts, absent keepers and 24 restores gave no wrong answer in 148 reads. An elder that does not answer a node's first review is not asked again; that was only read.
