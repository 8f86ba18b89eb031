# 3723: a batch of pivots crashes scipy

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** SciPy's `lu_solve` is given the fetched factors of a stack of matrices. The process ends with a segmentation fault. Fetch them with `writable=True`.

No fix caused it: cf8c3f30 has it too. It is a gap in the fix of bug 3082.

**Cause.** `copied_if_pivots` in _pickling.py copies only a whole array of one dimension. A stack's pivots have two. A row that `handle[i]` gives crashes too.

**Open.**

**Test.** `test_scipy_solves_with_a_fetched_stack_of_factors` in `tests/api/test_stacks_of_pivots.py`, an expected failure.
