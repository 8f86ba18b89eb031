# Bug 1423: `numpy.ma.cov` of two handles gave wrong numbers

**How it showed.** For masked arrays of one dimension that hid nothing, the covariance was 3/7 of the right one, with no error.

**Found by.** A tester of the clients.

**Cause.** `MaskedArray` copies the `_mask` of anything that is not an array, and does not reshape it with the data.

**Fix.** A handle gives `nomask` if nothing is hidden. Otherwise its data are refused, as before.

**Cost.** Asking a handle for its mask reads all of that mask.

**Test.** `test_a_masked_array_that_hides_nothing_can_be_given_another_shape` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, and tried `getmask`, `getmaskarray`, `count_masked`, records, and masking an element of a copy. None gave a wrong answer, and `getmaskarray` of a handle to records no longer raises. The new test passed three times and fails on the older code.
