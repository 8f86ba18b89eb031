# Bug 1534: on a Dask worker, a function's enumeration that used a masked array was two

**How it showed.** An enumeration was defined in a function, and a method of it used a masked array. In a task, a member that was fetched was unequal to the same member as an argument.

**Found by.** A tester of the fix of [bug 1023](1023-dask-and-a-notebooks-editions.md), which caused it.

**Cause.** Since that fix, Dask's copy of such an enumeration serves only if it has the same digest. By [bug 1533](1533-a-class-with-a-masked-array-is-another.md) it had another.

**Given up.** A digest of the whole mask and the fill value in effect mended this, and was undone. It made one class of editions that behave differently ([1590](1590-a-settled-fill-value.md)), which is worse.
No dtype is exempt, as a fill value that has been read is passed on to results of other dtypes. NumPy's pickle makes the same copy of both editions, so Dask's copy can serve for only one of them.

Give the array a `fill_value` and a full mask, or put the enumeration in a module.

**Test.** `test_cloudpickles_enumeration_serves_though_it_uses_a_masked_array` in `tests/test_editions.py` is expected to fail. `test_cloudpickles_copy_serves_if_a_masked_array_has_a_mask_and_a_fill_value` shows the way round.

**The first fix, attacked.** A tester reran the first case, which passed, and saw the test fail without the fix. Of 35 arrays in an enumeration on a Dask worker, most of them masked, only a big-endian masked one still gave two classes (bug 1604). The cases that bug 1533's page leaves open were not tried.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
