# Bug 100: one bad part of an MPI `gather` leaked the later parts

**How it showed.** One rank's part could not be unpickled, and the later ranks' values stayed until the root's worker closed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The root stopped at the first load that raised, and threw the other tickets away.

**Fix.** It loads them all, lets go of what it got, and then raises the first failure. `allgather` shares that code.

**Cost.** None.

**Test.** `test_python_ranks[one_bad_part]` in `tests/languages/test_mpi.py`.

**Attacked.** A second reader read the fix, and ran its test and the script that first showed it.
