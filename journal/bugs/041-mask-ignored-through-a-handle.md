# Bug 41: `np.mean(handle)` included the land

**How it showed.** The mean of a masked field was 3e19 in place of 15. `np.ma.mean(handle)` ended in
`RecursionError`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `__array__` gave NumPy a masked array, but NumPy looks for the mask and the methods on the argument
itself.

**Fix.** `__array__` raises `Refused` if any element is masked, and says to use `fetch()`. That one rule
covers functions, ufuncs, lists of handles and other libraries, which `__array_function__` would not. A masked
array that hides nothing, as netCDF readers often return, is given as its data.

**Cost.** `np.asarray(handle)` of an array with masked elements now raises, where it dropped the mask.
Otherwise the mask is read once.

**Test.** `test_numpy_never_computes_with_what_lies_under_a_mask` and
`test_numpy_takes_a_masked_array_that_hides_nothing`, in `tests/values/test_numpy.py`.

**Attacked.** A second reader found that `np.ma.getmaskarray`, `count_masked` and `is_masked` still said that nothing was masked, as they never ask for the array. A handle now has the
`_mask` that they look for, and the first test checks them. Ufuncs, lists of handles and `xarray.DataArray` were refused as they should be. The refusal of `np.asarray` was kept: NumPy
strips the mask from whatever `__array__` gives it, so the result could never equal the fetched array. `np.asanyarray` did keep the mask and is now refused too, as `__array__` can't tell who asks.
