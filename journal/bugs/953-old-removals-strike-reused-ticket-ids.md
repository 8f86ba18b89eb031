# Bug 953: a host that was left out of a restore came back, and confirmed checkpoints were removed

**How it showed.** A node that had joined in a lost view had published four times, and each was unpublished. Only one host that lived had heard of that, and it was left out of the restore.
A new host was given the lost node's id, and published four other names. When the absent host came back, all four were gone.

**Found by.** A tester of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** A publish's ticket was its node's id and a count from 1, so the new node repeated the lost one's tickets. The sweep that settles the names applied the old removals to them.

**Fix.** Each node's count starts at a random number of 40 bits.

**Cost.** Each such ticket in a record is about five bytes longer.

**Test.** `test_a_lost_nodes_removals_spare_the_names_of_one_with_its_id` in `tests/test_repeated_restores.py`.

**Attacked.** A tester reran the case once, and all four checkpoints outlived the return of the host that was left out. The fix and its test were otherwise only read.
