# Bug 4121: a row of a grid of indices takes a mapping

**Found by.** A model that tested the fixes of values and Dask. It is the rest of [bug 3961](3961-a-grid-of-indices-passes-for-pivots.md).

**How it shows.** Each fetched row of an `int32` grid of column numbers takes a private mapping, if it has over 16 KiB. While 16,384 are kept, further rows and writable fetches are copied. The values are right.

**Cause.** The fix of [bug 3723](3723-a-batch-of-pivots-crashes-scipy.md), which stays, since a crash is worse.

**Given up.** No fetch can tell the two apart. The pivots of a stack of matrices that need no swap have the dtype, shape and bytes of that grid.
SciPy writes to them, so they need pages that nobody else reads. See [guessing pivots](../decisions/guessing-pivots.md).

**Test.** `test_a_grid_of_indices_takes_no_mapping_of_its_own` in `tests/fetches/test_fetches.py` is expected to fail.
