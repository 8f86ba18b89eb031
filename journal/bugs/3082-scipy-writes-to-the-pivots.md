# Bug 3082: SciPy's `lu_solve` crashes on a fetched factorisation

**Found by.** A model that tested the connectors.

**How it shows.** `lu_solve(handle.fetch(), b)` ends in a segmentation fault. The program writes nothing, and works with NumPy's own read-only arrays.

**Cause.** SciPy's wrapper of `getrs` adds 1 to the pivots and takes it off again, whatever their flag says, so it shares the blame. A fetched array's pages can't be written.

**Fix.** An array that could be pivots is fetched as a read-only copy: one of `int32`, with one dimension and up to 65,536 elements. To map every fetch privately was rejected on paper: it takes a mapping for each, and a stray write would change that array in silence.

**Cost.** A copy of up to 256 KiB for such an array. Stacks and parts were [bug 3723](3723-a-batch-of-pivots-crashes-scipy.md).

**Test.** `test_scipy_solves_with_a_fetched_factorisation`, in `tests/fetches/test_fetches.py`.
