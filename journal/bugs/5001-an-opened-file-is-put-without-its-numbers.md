# 5001: an opened file is put and saved without its numbers

**Found by** a model that used Moorings as an ocean group would.

**How it showed.** `put(xr.open_dataset(path))` stored only the path. Once the file was written again the same handle gave other numbers, and once it was removed a confirmed save had none.

**Cause.** A put stored the object's own pickle, and that of a lazy object is a recipe.

**Fix.** Objects of xarray and Dask's arrays are read, and the other lazy kinds are refused. [A stored object does not depend on a file](../decisions/lazy-objects.md) has the options.

**Test.** `tests/values/test_xarray.py`. h5py, netCDF4 and Polars are not among the tests' packages, and were tried once.
