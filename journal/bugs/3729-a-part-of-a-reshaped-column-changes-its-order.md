# 3729: a part of a reshaped column changes its order

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** `x[:2, ::2]` of a column that was reshaped from one dimension is put in Fortran's order, and `x[:2]` in C's. So Fortran is given their shapes in opposite orders.

It is what the fix of bug 3371 left. No fix caused it: cf8c3f30 has it too.

**Cause.** `_is_cut_from` in _pickling.py needs a base of as many dimensions, so the strides decide. Bug 3371's page says why no fix may be possible.

**Open.**

**Test.** `test_a_strided_part_of_a_reshaped_column_keeps_c_order` in `tests/api/test_reshaped_columns.py`, an expected failure.
