# Bug 6070: a repeated `write` is refused once its values were printed

**Found by.** A model that tested the clients.

**How it showed.** A `write` timed out, and the program logged its fields and repeated it. That was refused for good.

**Cause.** The fix of [bug 5513](5513-other-values-pass-as-a-repeat.md) compared rank 0's pickles, and printing a masked array changes its pickle.

**Fix.** A write that has a `step` is known by that, its layout and its tiles. If nothing had been sent, the repeat's own values go.

**With no step.** Such a write still compares rank 0's values, since nothing else tells a repeat from the next day on a rank with no tile. Since [bug 6283](6283-an-unchanged-object-is-refused-as-a-repeat.md) it compares what a reader would get, and not the pickles.

**Tests.** `test_a_write_that_timed_out_is_carried_on_although_its_values_pickle_otherwise` and `test_so_is_one_with_no_step_unless_its_values_have_changed`, in `tests/streams/test_nothing_is_dropped.py`.
