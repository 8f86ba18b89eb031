# 3365: xarray.store computes all of a RangeIndex

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, xarray.store computes every value of a RangeIndex coordinate and throws them away, so a 20 MB record takes over 300 MB of the caller's memory; cf8c3f30 took next to none.

**Cause.** Since the fix of bug 3212, `store` loads every indexed variable. That of a `CoordinateTransformIndex` is a formula, which the deep copy makes again from the index.

**Fix.** `store` passes over a coordinate whose index is a transform.

**Test.** `test_store_leaves_a_range_index_as_a_formula` in `tests/values/test_xarray.py`.
