# Bug 852: `moorings.mpi.connect` could not be pickled

**How it showed.** A task that named `connect` raised `TypeError` as cloudpickle sent it. So did `copy.deepcopy` and `weakref.ref` of it.

**Found by.** A tester of the fix of [bug 423](423-mpi-bcast-interrupted.md), which caused it.

**Cause.** That fix wrapped each collective in a native object, which had no way to be pickled.

**Fix.** It is pickled by name, as a function is, and takes weak references.

**Cost.** None.

**Test.** `test_a_collective_is_pickled_and_copied_as_a_function_is` in `tests/languages/test_mpi.py`.

**Attacked.** A tester reran the case. All five collectives came back as themselves from `pickle` with three protocols, `cloudpickle`, `copy`, `deepcopy` and `weakref`. The test was not run without the fix.
