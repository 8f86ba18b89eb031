# Bug 3536: Dask reads every variable of a lazy dataset to measure it

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a lazy dataset from `xarray.store` is a Dask task's result, or is scattered. Every variable moves whole to that worker's host, though no task reads any. It passes if the task returns one element in place of the dataset.

**Promise.** The numbers of a stored dataset move when you read them, and only those that you selected. Dask does not count what is in Moorings.

**Cause.** Dask's `sizeof` of an xarray `Variable` takes its `data`, which fetches a `StoredArray` whole. `attach` registers no measure for it.

**Fix.** `moorings.xarray` gives Dask a measure that counts nothing for a stored variable. Every process that has such a variable has imported that module.
The test then still failed in four runs of ten: `submit` also read every variable, to make its token. That is now made from the handle and the selection.

**Cost.** It imports Dask, if that is installed.

**Test.** `test_a_lazy_dataset_that_a_task_returns_moves_no_numbers` in `tests/with_dask/test_collections.py`.
