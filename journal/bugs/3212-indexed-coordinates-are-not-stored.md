# Bug 3212: `moorings.xarray.store` keeps only the recipe of indexed coordinates

**How it showed.** A dataset from `open_zarr` was given an `NDPointIndex` on its longitudes and latitudes, stored and published. Once its folder was removed, the temperatures read rightly, and every longitude read as NaN, with no error.

**Found by.** A model that tested the clients and connectors.

**Cause.** `_unindexed_variables` passes over every name in `xindexes`, as if it were in memory. The coordinates of an index that is not pandas's can be Dask arrays.

**Fix.** Every variable is loaded. Those that have an index still travel with the dataset.

**Test.** `test_store_takes_the_numbers_of_lazy_coordinates_that_have_an_index` in `tests/values/test_xarray.py`.
