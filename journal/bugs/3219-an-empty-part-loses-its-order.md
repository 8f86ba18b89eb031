# Bug 3219: an empty part of an array loses its Fortran order

**How it showed.** Python put `floats[:, :count]` of a `(3, 100)` array in Fortran order. With a count of 0, Fortran fetched `(0, 3)`, and so counted three floats.

**Found by.** A model that tested the clients and connectors.

**Cause.** `in_fortran_order` says no for any array of under two elements, though this view's strides tell its order. [Bug 429](429-fortran-forms.md) mended only drafts.

**Fix.** Open.

**Test.** `test_an_empty_part_of_an_array_in_fortran_order_keeps_its_shape` in `tests/integrations/test_empty_parts_for_fortran.py`, which is expected to fail.
