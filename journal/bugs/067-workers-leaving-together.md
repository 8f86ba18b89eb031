# Bug 67: a thousand workers that left together got their host expelled

**How it showed.** On a host with 500,000 values, a thousand workers closed at the end of their work. The node froze for over 30 s.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each departure went through every hold, copy, held ticket and open call on the node, all in one turn.

**Fix.** A worker's calls and tickets are found by their range of keys. Its handles are let go by `Node::release_departed`, in one pass for all who have gone, and the daemon rests between passes. An index of each worker's handles would have cost memory for every one of millions.

**Cost.** A worker's handles can be released up to 0.5 s after it has gone, on a node where a pass is slow. An operator's question never sees that.

**Test.** `test_workers_that_leave_together_share_one_pass_over_the_holds`, in `tests/keeping/test_scale.py`, compares the loop's processor time for 200 departures with that for one look, and fails on the old code.

**Attacked.** A second reader reran the script that first showed it, and ran the test 8 times on two crowded cores. The time taken was at most 2.6 passes, of the 15 allowed. Reading showed no harm in the later release, since a worker's index is never used again.
