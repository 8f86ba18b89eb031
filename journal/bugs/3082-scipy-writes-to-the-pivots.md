# Bug 3082: SciPy's `lu_solve` crashes on a fetched factorisation

**Found by.** A model that tested the connectors.

**How it shows.** `lu_solve(handle.fetch(), b)` ends in a segmentation fault. The program writes nothing, and works with NumPy's own read-only arrays.

**Cause.** SciPy's wrapper of `getrs` adds 1 to the pivots and takes it off again, whatever their flag says, so it shares the blame. A fetched array's pages can't be written.

**Still open.** No fix has been tried.

**Test.** `test_scipy_solves_with_a_fetched_factorisation`, in `tests/api/test_read_only_pages.py`, is expected to fail.
