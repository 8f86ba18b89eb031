# 3729: a part of a reshaped column changes its order

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** `x[:2, ::2]` of a column that was reshaped from one dimension is put in Fortran's order, and `x[:2]` in C's. So Fortran is given their shapes in opposite orders.

cf8c3f30 has it too. Since the fix of bug 3371 was undone, it covers any row or column that NumPy cuts with a step longer than its axis, reshaped or not.

**Cause.** That step makes the faster axis's stride the larger.

**Given up.** No fix is possible. `x[:2, ::2]` has the base, address, shape and strides of `x.reshape(2, 25, order="F")[:, :1]`, which must have the other order. Going by the base was tried, and caused bug 3901. See [the order of a row](../decisions/order-of-a-row.md).

**Test.** `test_a_strided_part_of_a_reshaped_column_keeps_c_order` in `tests/fetches/test_slices.py`, an expected failure.
So are two cases in `tests/languages/test_fortran_arrays.py`.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
