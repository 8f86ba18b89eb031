# Bug 46: a masked array of times was saved, but could not be fetched

**How it showed.** Once an array of `datetime64[6h]` had been shown, every fetch of it raised `TypeError`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `repr` makes NumPy invent the fill value `"?"`, which its own constructor refuses for that dtype.

**Fix.** A fetch leaves out a fill value that does not fit.

**Cost.** None.

**Test.** `test_a_masked_array_that_has_been_shown_can_be_fetched` in `tests/values/test_random_arrays.py`.

**Attacked.** A second reader found that such an array in a message, a ticket or a published name still could not be loaded, as those use NumPy's own pickle. They now leave out the fill value
too, and the test goes by every route.
