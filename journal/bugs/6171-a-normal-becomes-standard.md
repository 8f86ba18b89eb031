# Bug 6171: SciPy's `Normal` comes back as the standard normal

**Found by.** A model that tried the project's admitted limits on real nodes.

**How it shows.** `Normal(mu=15, sigma=2)` is fetched as a `StandardNormal`, with other numbers and no error. Plain `pickle` does the same.

**Cause.** `Normal.__new__` picks the other class when it has no arguments, and the default pickle gives it none.

**Fix.** Its pickle calls `object.__new__`, and keeps the same state. No rule can find every such class without running the program's `__new__`, which a put must not do. Checking the class at the reader would refuse singletons and factories that are right.

**Test.** `test_a_normal_distribution_of_scipys_keeps_its_class_and_its_numbers`, in `tests/values/test_libraries.py`.
