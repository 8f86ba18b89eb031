# Bug 1590: two editions that differ in a settled fill value count as one

**How it showed.** A class used a masked array of integers. It was sent, the array's `fill_value` was read, and it was sent again. At the sender `(depth / 2).filled()` had 1e20 in its gaps before, and 999999 afterwards. The receiver had one class for both, and gave 1e20 for both.

**Found by.** A test of the fix of [1533](1533-a-class-with-a-masked-array-is-another.md), which caused it.

**Cause.** That digest had the fill value in effect and the whole mask. But NumPy passes on only a settled fill value to a result of another dtype. Likewise `.mask` is a scalar for `nomask`, and an array otherwise.

**Fix.** That digest is undone. It again shows whether the mask and the fill value are absent, and our own copies keep both as they are. So do those of objects and of most subclasses, which had lost them in NumPy's pickle.

**Cost.** [1534](1534-an-enumeration-with-a-masked-array-is-two.md) is back, with the like part of 1533: Dask's copy serves only if the array has a fill value and a full mask. And a class whose array's `fill_value` is first read between two sends arrives as two.

**Test.** `test_a_fill_value_that_numpy_has_settled_makes_another_edition` and `test_each_edition_has_its_masked_array_as_it_was_sent` in `tests/test_editions.py`.

**Attacked.** A tester sent 504 masked arrays between two hosts, as class attributes and as values: plain and of a subclass, of seven dtypes, three shapes and both orders, with and without a mask, and with the fill value absent, given or settled. Each kept its data, its mask and its filled form. The new tests passed once; the fix was not reverted, and structured or time dtypes were not tried.
