# Bug 1551: a big-endian subclass came with views of another array

**How it showed.** The subclass kept a view of its own interior. After a `send`, a write to that did not reach the array.

**Found by.** A tester of the fix of [bug 1427](1427-a-subclass-loses-attributes.md), which caused it.

**Cause.** The copy in the right byte order was given the attributes of the array that it replaces, in place of the views that it had made of itself.

**Fix.** An attribute that is a view of the original does not replace one that the copy has.

**Cost.** None.

**Test.** `test_a_subclass_keeps_its_views_of_itself` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, which passed. But a big-endian subclass whose view is made by `__setstate__`, and is None after `__array_finalize__`, arrives with None, as it did before the fix of bug 1427 (bug 1613). The new test was not run with the fix taken out.
