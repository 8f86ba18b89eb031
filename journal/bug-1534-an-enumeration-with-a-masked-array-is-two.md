# Bug 1534: on a Dask worker, a function's enumeration that used a masked array was two

**How it showed.** An enumeration was defined in a function, and a method of it used a masked array. In a task, a member that was fetched was unequal to the same member as an argument.

**Found by.** A tester of the fix of [bug 1023](bug-1023-dask-and-a-notebooks-editions.md), which caused it.

**Cause.** Since that fix, Dask's copy of such an enumeration serves only if it has the same digest. By [bug 1533](bug-1533-a-class-with-a-masked-array-is-another.md) it had another.

**Fix.** That of bug 1533. What is open of that bug also applies to these enumerations.

**Cost.** No more than that fix's.

**Test.** `test_cloudpickles_enumeration_serves_though_it_uses_a_masked_array` in `tests/test_editions.py`.
