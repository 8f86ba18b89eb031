# 3901: a column of a reshaped grid takes its table's order

**Found by** the model that fixed bug 3730, by comparing 113,620 parts with cf8c3f30.

**How it showed.** With `grid = table[:, 0].reshape(5, 10, order="F")`, Fortran was given `grid[:, :2]` as (5, 2), but `grid[:, :1]` as (1, 5).

The fix of bug 3371 caused it: cf8c3f30 gives (5, 1).

**Cause.** A row or column took the order of its `base`, which is the table and not the grid.

**Fix.** That fix is undone for arrays that have elements. See [the order of a row](../decisions/order-of-a-row.md).

**Test.** `test_a_column_of_a_grid_that_was_reshaped_from_a_table_keeps_fortran_order` in `tests/languages/test_fortran_arrays.py`.
