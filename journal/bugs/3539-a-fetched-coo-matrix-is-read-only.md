# Bug 3539: a fetched `coo_matrix` is read-only

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a fetched SciPy `coo_matrix` is read-only, so `matrix *= 2` raises `ValueError`. Fetch it with `writable=True`. It passes if it is a `coo_array`.

**Promise.** Sparse arrays are always fetched writable.

**Cause.** `_foreign.reduce_sparse` passes over any class that has a `__setstate__`, and SciPy's `coo_matrix` has one.

**Fix.** The state is made writable first, and then given to any `__setstate__`.

**Test.** `test_a_fetched_coo_matrix_can_be_written` in `tests/values/test_libraries.py`.
