# Bug 6023: new cursors on a long stream stall every host

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** One `writer` call added 4,095 cursors to a stream of 100,000 items. It took 20 to 50 s, in which no host had a leader.

**Cause.** `make_cursors` walked the items once for each new cursor. A load's `Stream::restored` did the same.

**Fix.** One walk adds the number of new cursors to each item. A load finds each cursor's lag, and each item's count, by binary search. The same call now takes 0.1 s.

**Test.** `many_cursors_are_added_to_a_long_stream_in_one_pass` and `such_a_stream_is_restored_in_one_pass` in `crates/protocol/tests/table/work.rs`. Both failed before.

**Cost.** None.
