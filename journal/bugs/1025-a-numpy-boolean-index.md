# Bug 1025: with NumPy before 2.3, a NumPy truth value indexed a handle as 0 or 1

**How it showed.** `handle[field.mean() > 9]` gave row 0. NumPy takes that for a mask.

**Found by.** A tester of the clients.

**Cause.** Only Python's `bool` was refused, and before 2.3 NumPy's has an `__index__`.

**Fix.** Whatever has a Boolean dtype raises `BadIndex`. The package now needs NumPy 1.26, since 1.24 also refused a list of handles.

**Cost.** That lower bound.

**Test.** `test_numpys_truth_value_is_no_position` in `tests/values/test_numpy.py`. It has a Boolean with an `__index__`, so that it shows the bug with any NumPy.

**Attacked.** A tester reran the find, with NumPy 2.2.6, and it passes. The new test fails without the fix. With NumPy 2.4, NumPy's integers still index a handle, and its truth values and handles are refused (six cases).
