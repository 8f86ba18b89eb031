# Bug 68: 25,000 puts that waited on a full host got it expelled

**How it showed.** One `aio` worker gathered 25,000 puts on a full host with 50,000 values. They should only have raised `StoreFull`, but the node froze for over 30 s.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each new put first tried every put that was waiting. Each that gave up sorted all the host's values, to name the largest three.

**Fix.** A new put has the line tried only until 32 have been refused, and the chores try the rest. The largest values are found in one pass, at most once a turn.

**Cost.** Behind 32 puts that don't fit, a new small put can take room a moment before an older small one.

**Test.** `test_puts_that_wait_on_a_full_host_cost_no_more_than_others`, in `tests/keeping/test_scale.py`, compares the loop's processor time with that for filling the host, and fails on the old code.

**Attacked.** A second reader reran the script that first showed it, and ran the test 8 times on two crowded cores. The time taken was at most 0.75 fillings, of the 2 allowed.
