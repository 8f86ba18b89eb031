# 3730: an empty part of a transposed row changes its order

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A row in Fortran's order is transposed to a column `x`. Fortran is given `x[:2]` as (1, 2), but the empty `x[:0]` as (0, 1).

The fix of bug 3371 (849de6d4) caused it: cf8c3f30 gives (1, 0).

**Cause.** An empty part passes every check of `_is_cut_from` in _pickling.py, so it takes its base's order though it is transposed.

**Fix.** An empty axis counts as cut only from one with at least two elements. See [the order of a row](../decisions/order-of-a-row.md).

**Cost.** `row[:0, :1]` can't be told from `row.T[:0]`, so it is in C order again, as in cf8c3f30 ([bug 3902](3902-an-empty-part-of-a-row-is-in-c-order.md)).

**Test.** `test_an_empty_part_of_a_transposed_row_keeps_its_order` in `tests/fetches/test_slices.py`.
