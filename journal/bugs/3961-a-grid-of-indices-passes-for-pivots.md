# Bug 3961: a grid of indices passes for pivots

**Found by.** A model that tested the fixes of values and Dask.

**How it shows.** Each fetched row of an `int32` grid of column numbers takes a private mapping. With 17,000 rows kept, each `handle[:, :1]` copied the whole 38 MiB grid. The values were right.

**Cause.** The fix of [bug 3723](3723-a-batch-of-pivots-crashes-scipy.md). A row of 0 to n - 1 is also the pivots of a matrix that needs no swap. Past 16,384 private mappings, a fetch copies.

**Open.** No repair has been tried. The fix stays, since a crash is worse. Past that limit a part could copy only its own elements.

**Test.** `test_a_grid_of_indices_takes_no_mapping_of_its_own` in `tests/api/test_guessing_pivots.py` is expected to fail. It shows the mappings, and not the copies.
