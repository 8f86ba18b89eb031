# Bug 3088: ranks with the same fill value are refused

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** With an aligned structure, `put_global` now and then said that the ranks' fill values differed.

**Cause.** Ranks compare bytes, and the padding was whatever the heap had.

**Fix.** Each field is written into zeros. The padding inside an x86 `longdouble` is cleared too.

**Test.** `test_a_fill_values_padding_is_zero_since_ranks_compare_its_bytes`, in `tests/arrays/test_global_arrays.py`.
