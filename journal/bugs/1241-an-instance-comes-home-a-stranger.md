# Bug 1241: an instance that came home was of another class

**How it showed.** The other side changed a cache in a class that `type` had made, or in one of a script under `cProfile`. Back home, `isinstance` was false.

**Found by.** A tester of the fix of 1023.

**Cause.** An original was told from a copy only by its name and its methods' globals.

**Fix.** At first, a class that had no tracking id when we pickled it was noted as an original. That missed one that plain cloudpickle had dumped first.
Now an original is a class that cloudpickle first met in a dump, and a copy is one that it made in a load. The two enter a class in cloudpickle's two tables in opposite orders, and the order of its weak references shows which it was,
even if that was before Moorings was imported (`was_first_dumped`). This replaces the guesses from `<locals>` and from the methods' globals.

**Cost.** It relies on that order in cloudpickle, and on the order in which CPython lists weak references. Neither is documented. These tests, and that of the enumeration of [1023](1023-dask-and-a-notebooks-editions.md), fail if either changes. Only Python 3.11 was run.

**Test.** `test_a_class_without_methods_is_known_when_it_comes_home_changed` in `tests/test_editions.py`, and the two after it.

**Attacked.** Of the first fix: a tester reran the find, which passes, also under cProfile, and the new test fails without the fix. The tests of notebooks and Dask pass, and the expected failure failed in 10 runs of 10. Forks, odd metaclasses and copies made by other picklers were only considered by reading, and no fault was seen.

**Attacked again.** A tester saw the new tests fail without the fix, and pass in three runs with it. By reading, no way was found to take a copy for an original, or to fill in an original; forks and other picklers were not run. The fix has a function's enumeration compared by its digest, so one that uses a masked array now arrives as two on a Dask worker (bug 1534). Only Python 3.11 was run.
