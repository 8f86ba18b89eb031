# Bug 3961: a grid of indices passes for pivots

**Found by.** A model that tested the fixes of values and Dask.

**How it shows.** Each fetched row of an `int32` grid of column numbers takes a private mapping. With 17,000 rows kept, each `handle[:, :1]` copied the whole 38 MiB grid. The values were right.

**Cause.** The fix of [bug 3723](3723-a-batch-of-pivots-crashes-scipy.md). A row of 0 to n - 1 is also the pivots of a matrix that needs no swap. Past 16,384 private mappings, a fetch copies.

**Fix.** Past that limit, a part with gaps copies only its own elements. Twenty columns of that grid now take 2 MiB in all. Below the limit nothing has changed.
Each row still takes a mapping, which is [bug 4121](4121-a-row-of-indices-takes-a-mapping.md).

**Cost.** An `int32` part with gaps has two of its elements read twice.

**Test.** `test_a_column_of_a_grid_of_indices_never_copies_the_whole_grid` in `tests/fetches/test_fetches.py`. Without the fix its 15 parts take 114 MiB.
