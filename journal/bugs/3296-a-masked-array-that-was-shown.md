# Bug 3296: a masked array that was printed is published, and can never be looked up

**Found by.** The model that fixed bugs 3071 to 3079, by putting unusual arrays and reading them back.

**How it showed.** A lookup of a masked `bfloat16` array raised `BadMessage`. A subclass of `MaskedArray` with times in steps of six hours failed too.

**Cause.** Printing gives a masked array NumPy's default fill value, which need not fit its dtype. NumPy pickles it, and refuses it on loading. Only plain masked arrays of times had been mended.

**Fix.** A fill value that NumPy would refuse is left out of the pickle. Clearing it on a view failed, since NumPy refuses even to make the view.

**Test.** `test_a_masked_array_whose_default_fill_value_does_not_fit_is_read_back`, in `tests/values/tensors.py`.
