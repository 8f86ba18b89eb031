# Bug 321: a notebook's cached function did not travel with its definition

**How it showed.** A function under `functools.cache` was put, its cell was edited, and the fetch gave the later one. A class with a `cached_property` could not be sent on Python 3.11.

**Found by.** A tester of the fixes for bugs 229 and 238.

**Cause.** cloudpickle leaves a cached function to pickle, which only names it. A cached property holds a lock.

**Fix.** Both are made again from their functions.

**Cost.** The receiver's cache starts empty.

**Test.** `test_what_functools_caches_travels_with_its_definition` in `tests/notebooks/test_functions.py`.

**Attacked.** A tester sent cached functions that call themselves, that were renamed, that are static methods, and that use arrays, handles or a worker. One lost its attributes, which was new, and one that was cached twice still went by name.
Both are mended, with no tester: `test_a_cached_function_keeps_its_attributes_and_may_be_cached_twice`. A cached `partial`, and on Python 3.11 a subclass of `cached_property`, still raise in the sender.
