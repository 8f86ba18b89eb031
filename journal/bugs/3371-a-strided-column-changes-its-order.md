# 3371: a strided part of one column in C order is put in Fortran's

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, x[:2, ::2] of an (n, 1) array in C order reaches Fortran as (2, 1), where x[:2] is (1, 2); since the fix of 3219 the empty x[:0, ::2] is reversed too.

**Cause.** `in_fortran_order` in _pickling.py judges one row or column by its strides, and a step on the axis of length 1 makes that stride the larger.

**Fix.** A row or column that slices alone can have cut from its `base` has that array's order.

**What no fix can see.** If the column is itself a reshaped array of one dimension, its part has the same base, shape and strides as `x[:2].reshape(2, 1, order="F")`. The strides still decide there.

**Test.** `test_a_strided_part_of_a_column_keeps_c_order` in `tests/integrations/test_strided_columns_for_fortran.py`, and the test after it.
