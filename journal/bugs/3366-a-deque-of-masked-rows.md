# 3366: a tile that is a deque of masked rows loses its mask

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, a tile that is a deque of masked rows, as a window of the last days is, is put with its land as 1e20, where a list of the same rows is refused.

**Cause.** `to_numpy` in _foreign.py looks for masked rows only in lists and tuples, and NumPy takes any sequence.

**Fix.** Masked rows are looked for in any `Sequence` that NumPy does not read whole.

**Test.** `test_a_deque_of_masked_rows_is_refused_as_a_tile` in `tests/arrays/test_global_arrays.py`.
