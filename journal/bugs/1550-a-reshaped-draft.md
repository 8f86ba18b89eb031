# Bug 1550: a draft that was reshaped in place was sealed with its old shape

**How it showed.** After `draft.array.shape = 3, 2`, or a change of its dtype or its fields' names, readers got the old ones, and so other numbers.

**Found by.** A tester of the clients suspected it, and another showed it.

**Cause.** The array was described at `create`.

**Fix.** It is described at `seal`, which refuses an array that no longer lies over the draft's bytes in C or Fortran order.

**Cost.** None.

**Test.** `test_a_draft_is_sealed_as_its_array_is_by_then` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, which passed, and saw the new test fail on the code before. About 900 drafts of many shapes, dtypes and both orders, most of them then reshaped, retyped or given other strides in place where NumPy allowed it, were read right on another host or refused. The asyncio form was not tried.
