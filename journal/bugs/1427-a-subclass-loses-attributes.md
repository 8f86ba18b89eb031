# Bug 1427: two kinds of array subclass lost attributes that their own pickle keeps

**How it showed.** A masked subclass of records, and a big-endian subclass with `__slots__`, came without their `units`.

**Found by.** A tester of the clients.

**Cause.** The fixes for masks and for byte order pickle a view, or return a copy. Those have only what `__array_finalize__` passes on, and the copy got `__dict__` too.

**Fix.** Both are given all the original's attributes, in its `__dict__` and its slots.

**Cost.** None.

**Test.** `test_a_subclass_keeps_the_attributes_that_its_pickle_does` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, sent and put masked records in both byte orders, reversed, by field and as a subclass, and put `mrecords`, and all were right. The new test passed three times and fails on the older code. The fix caused bug 1551: a big-endian subclass that keeps a view of itself arrives with a view of another array.
