# 3363: a root's NaN is refused as another fill value

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, a root with no tile that gives fill_value=np.nan, where the others' NaN has its sign bit set (as a computed one has on x86), is refused with 'the root gives nan, and another rank nan', after the others have succeeded, and the team ends; cf8c3f30 gave the array.

**Cause.** `with_roots_fill_value` in _global_array.py compares bytes, and `element` keeps a NaN's sign and payload. `assemble` in team.rs compares those of ranks with tiles in the same way, as it did before.

**Fix.** A fill value that is NaN always has its sign cleared, on every rank.

**Test.** `test_any_two_nans_agree_as_fill_values` in `tests/arrays/test_global_arrays.py`.
