# Bug 325: two brief read errors destroyed a sound spilled copy

**How it showed.** One block failed for a second while a worker fetched its value, and again `expel_after` later. Nobody read it in between, when it was sound. The copy was given up, and with `--copies 1` the value raised `ValueLost`.

**Found by.** A tester of the fix of [bug 9](009-read-errors.md).

**Cause.** A block's time of failure counted from its first error, until some read succeeded.

**Fix.** That time starts again when the block has gone unread for 3 s. A fetch that waits reads it several times a second.

**Cost.** A last copy on a bad block raises `ValueLost` only once somebody has waited for it for `expel_after`. Shorter fetches that are far apart go on raising `Unavailable` or `Timeout`.
So may dozens of such values that are read at once, since each then waits longer for its turn.

**Test.** `test_two_brief_errors_of_one_block_are_not_taken_for_a_bad_block`.

**Attacked.** A tester reran the case, and found on real nodes that a block which is slow to fail was never given up: [bug 360](360-a-bad-block-that-fails-slowly.md).
Of ten values on bad blocks that were fetched at once, all raised `ValueLost`. Of sixty, all raised `Unavailable`, as the cost says. No sound copy was given up.
