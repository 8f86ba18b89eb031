# Bug 70: a `dumps` of 500,000 carried handles froze the node

**How it showed.** One `dumps` of half a million small values that had been read held the node up for tens of seconds, or failed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each handle is saved again, and for each the node added up the sizes of the worker's other open puts. With that mended the call still failed: all were begun at once, and the backups fell too far behind.

**Fix.** The node keeps a running total. The client has at most 1,024 of them under way.

**Cost.** None.

**Test.** `it_keeps_up_with_one_workers_many_puts`, in `daemon/calls.rs`, takes under a second and gives up after 20, as it does without the total. `test_carried_values_are_saved_again_a_thousand_at_a_time`, in `tests/keeping/test_scale.py`, counts those under way while the backup is paused, and fails on the old code.

**Attacked.** A second reader reran the script that first showed it, and added the test of the limit.
