# 3902: an empty part of a row is put in C order

**Found by** the model that fixed bug 3730, of which it is the rest.

**How it showed.** An empty part of an array in Fortran order has no axis longer than 1, and that array is one row or was reshaped from one in C order. Fortran is given its shape in reverse. `np.ones((50, 1)).T[:, :0]` is one. cf8c3f30 has it too.

One case is the other way round, and came with the fix of bug 3371: for a `row` in Fortran order, `row.T[:1, :0]` is put in Fortran order.

**Cause.** Its strides are equal, or its base has the other order.

**Given up.** No fix is possible: each has the base, address, shape and strides of a part that must have the other order. [The order of a row](../decisions/order-of-a-row.md) has the pairs.

**Test.** `test_an_empty_part_of_a_row_is_in_fortran_order_however_it_was_made` in `tests/fetches/test_slices.py`, an expected failure.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
