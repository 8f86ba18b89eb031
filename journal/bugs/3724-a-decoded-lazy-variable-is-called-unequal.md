# 3724: a decoded lazy variable is called unequal

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A lazy xarray variable that has been through `decode_cf` or `chunk` can't be read. `np.array_equal` says False, and raises nothing. Use `equals`, or `load` first.

No fix caused it: cf8c3f30 has it too. It is a gap in the fix of bug 1552.

**Cause.** The error is turned into raising elements only in `Assignable.__array__`. xarray's decoders and Dask wrap that array, and read it in another way.

**Fix.** `_xarray_errors.py` wraps the `__array__` that xarray's variables and data arrays share, which every such error passes last. If the error is one of ours and NumPy would hide it, the comparison gets elements that raise it. That also mends `to_xarray`. No hook of ours further in can serve: Dask reads in other threads and processes.

**Cost.** One method of xarray is wrapped, in a process that uses `moorings.xarray` or has a global array's chunks. Other errors and all results pass unchanged.

**Test.** `test_a_decoded_variable_that_cannot_be_read_is_not_called_unequal` in `tests/values/test_xarray.py`.
