# Bug 1241: an instance that came home was of another class

**How it showed.** The other side changed a cache in a class that `type` had made, or in one of a script under `cProfile`. Back home, `isinstance` was false.

**Found by.** A tester of the fix of 1023.

**Cause.** An original was told from a copy only by its name and its methods' globals.

**Fix.** A class that has no tracking id when we first pickle it is noted as an original. Every copy has one.

**Still open.** Such a class that plain cloudpickle has dumped first.

**Cost.** None.

**Test.** `test_a_class_without_methods_is_known_when_it_comes_home_changed` in `tests/test_editions.py`. `test_so_is_one_that_cloudpickle_has_dumped_first` is expected to fail.

**Attacked.** A tester reran the find, which passes, also under cProfile, and the new test fails without the fix. The tests of notebooks and Dask pass, and the expected failure failed in 10 runs of 10. Forks, odd metaclasses and copies made by other picklers were only considered by reading, and no fault was seen.
