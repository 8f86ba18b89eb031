# Bug 3219: an empty part of an array loses its Fortran order

**How it showed.** Python put `floats[:, :count]` of a `(3, 100)` array in Fortran order. With a count of 0, Fortran fetched `(0, 3)`, and so counted three floats.

**Found by.** A model that tested the clients and connectors.

**Cause.** `in_fortran_order` says no for any array of under two elements, though this view's strides tell its order. [Bug 429](429-fortran-forms.md) mended only drafts.

**Fix.** An empty array's strides decide, as any other's do, and an empty `handle[index]` has its array's strides. Giving that part only its order was not enough, since NumPy then made its strides equal.
An array that is created empty has no strides that tell, so it is still put in C order.

**Test.** `test_an_empty_part_of_an_array_in_fortran_order_keeps_its_shape` in `tests/languages/test_fortran_arrays.py`, and the test after it.
