# Bug 3076: a lazy tile loses its land mask

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** `put_global` and `plan.run` took a Dask array of masked chunks, and land read as 1e20.

**Cause.** They looked for a mask before `numpy.asarray`, which strips it. A list of masked rows lost its masks in the same way.

**Fix.** The mask is looked for after [one conversion](../decisions/one-conversion.md), which keeps it. A lazy tile whose mask hides nothing is still taken, so that programs that were right keep working.

**Test.** `test_a_tile_is_refused_if_a_mask_inside_it_hides_something`, in `tests/arrays/test_global_arrays.py`.
