# 3371: a strided part of one column in C order is put in Fortran's

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, x[:2, ::2] of an (n, 1) array in C order reaches Fortran as (2, 1), where x[:2] is (1, 2); since the fix of 3219 the empty x[:0, ::2] is reversed too.

**Cause.** `in_fortran_order` in _pickling.py judges one row or column by its strides, and a step on the axis of length 1 makes that stride the larger.

**Fix.** `handle[:2, ::2]` has its array's order.

**Tried, and undone.** Any row or column that slices could have cut from its `base` took that array's order. That caused [bug 3901](3901-a-reshaped-grid-takes-its-tables-order.md), in plainer use. So NumPy's own `x[:2, ::2]` and `x[:0, ::2]` are wrong again, and are now part of [bug 3729](3729-a-part-of-a-reshaped-column-changes-its-order.md).

**Test.** `test_a_strided_part_of_a_column_keeps_c_order` in `tests/languages/test_fortran_arrays.py`, and the test after it.
