# 3372: empty reads of a global array and of fetch_parts lose Fortran's order

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, the empty part [:, :0] of a (3, n) array in Fortran order, read from a GlobalArray or by fetch_parts and put, still reaches Fortran as (0, 3).

**Cause.** These reads make a new array, and one that is made empty has no strides that tell its order.

**Fix.** An empty array that a read makes is given the strides of its order. So is the result of a plan's run.

**Test.** `test_empty_reads_keep_fortran_order` in `tests/languages/test_fortran_arrays.py`.
