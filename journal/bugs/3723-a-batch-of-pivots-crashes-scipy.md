# 3723: a batch of pivots crashes scipy

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** SciPy's `lu_solve` is given the fetched factors of a stack of matrices. The process ends with a segmentation fault. Fetch them with `writable=True`.

No fix caused it: cf8c3f30 has it too. It is a gap in the fix of bug 3082.

**Cause.** `copied_if_pivots` in _pickling.py copies only a whole array of one dimension. A stack's pivots have two. A row that `handle[i]` gives crashes too.

**Fix.** An `int32` array or part whose first run in memory could be pivots is fetched read-only in a private mapping. The last pivot of n is always n - 1, and the first is below n, so two elements tell. To copy every `int32` array would have broken the promise that a fetch is in place.

**Cost.** Every `int32` array is unpacked in Python. One that passes for pivots, such as a grid of indices, takes a mapping as a writable fetch does.

**Test.** `test_scipy_solves_with_a_fetched_stack_of_factors` in `tests/fetches/test_fetches.py`.
