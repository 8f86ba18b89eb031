# Bug 1031: an array of one of NumPy 2's user dtypes was saved, and could never be fetched

**How it showed.** An array of `numpy-quaddtype` was put. Every `fetch` raised `TypeError: data type ... not understood`.

**Found by.** A tester of the clients.

**Cause.** A layout had only `dtype.str`. For a dtype that is made with NumPy's DType API, that is its `repr`, which nothing can read.

**Fix.** A dtype whose `str` is not a code is described as opaque bytes, and its pickle follows, as for a record.

**Cost.** If such a dtype can't be pickled, `put` and `create` raise pickle's error.

**Test.** `test_a_dtype_that_has_no_code_is_kept_or_refused` in `tests/values/test_values.py`. It uses NumPy's own example of such a dtype.

**Attacked.** A tester reran the find with `numpy-quaddtype`, which now passes, and the new test fails without the fix. Arrays of 15 other dtypes, among them dates with units, records and `StringDType`, came back equal on another host. Reading such an array from C or Fortran was not tried.
