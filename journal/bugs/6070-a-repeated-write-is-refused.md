# Bug 6070: a repeated `write` is refused once its values were printed

**Found by.** A model that tested the clients.

**How it showed.** A `write` timed out, and the program logged its fields and repeated it. That was refused for good.

**Cause.** The fix of [bug 5513](5513-other-values-pass-as-a-repeat.md) compared rank 0's pickles, and printing a masked array changes its pickle.

**Fix.** A write that has a `step` is known by that, its layout and its tiles. If nothing had been sent, the repeat's own values go.

**What is left.** A write with no `step` still compares pickles, since nothing else tells a repeat from the next day on a rank with no tile. Dropping that would bring back a wrong answer in place of a refusal. The reference says to give a step.

**Test.** `test_a_write_that_timed_out_is_carried_on_although_its_values_pickle_otherwise`, in `tests/streams/test_nothing_is_dropped.py`.
