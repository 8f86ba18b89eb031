# Bug 1422: `numpy.array_equal` said False of a handle whose fetch failed

**How it showed.** After its node's restart, a handle was not equal to the array that had been put. A handle to a masked array was not equal to itself. So it was with `array_equiv`.

**Found by.** A tester of the clients.

**Cause.** Both functions turn any error from `__array__` into False.

**Fix.** When one of them is the caller, a failure gives an array of the value's shape, whose elements raise the error once they are compared. Arrays of different shapes, and empty ones, are still told by their shapes alone. `__array_function__` was not used, since it would change how every function dispatches beside other libraries' arrays.

**Cost.** With `equal_nan=True` the error is NumPy's `TypeError`. A stand-in, or a handle to what is no array, has no shape to go by, and takes the other operand's.

**Test.** `test_a_comparison_does_not_call_a_value_different_that_it_could_not_read` in `tests/values/test_numpy.py`.

**Attacked.** A tester compared dropped handles to nine kinds of value, on either side, and a handle to a masked array, and each raised; with records on the left the error is NumPy's `TypeError`. The new test passed three times and fails on the older code. A list of handles to scalars or lists, and a lazy xarray whose node has restarted, are still called different (bug 1552).
