# Bug 1613: a big-endian subclass lost a view that its `__setstate__` made

**How it showed.** The attribute was `None` after a `put` or a `send`, as `__array_finalize__` had left it.

**Found by.** A tester of the fix of [bug 1551](1551-views-of-a-discarded-array.md). It is what was left of bug 1427.

**Cause.** The copy in the right byte order kept whatever it had in the place of the original's view.

**Fix.** It keeps only what is a view of itself.

**Cost.** Such an attribute has the right numbers, but is no view of the array that it comes with.

**Test.** `test_one_that_only_unpickling_makes_has_its_numbers` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, which passed, and sent and put such a subclass in six dtypes, five of them big-endian, and in both orders. The view had the right numbers each time. Writes through the view and structured dtypes were not tried, and the fix was not reverted.
