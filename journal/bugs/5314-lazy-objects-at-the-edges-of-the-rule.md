# 5314: lazy objects at the edges of the rule

**Found by** a model that pickled about 220 real objects before and after [the rule on lazy objects](../decisions/lazy-objects.md).

| object | what happened | now |
| --- | --- | --- |
| A single element of Dask's, such as `x.sum()` | It computed to an array in place of a scalar. A masked integer became a real, and a text's dtype was cut to its length. | It keeps its type and dtype. |
| A frame from `from_pandas` | It was refused, though its pickle has its data, and it had worked. | It is taken, unless a step has another source or calls a function. |
| A fragment of an Arrow dataset, or a bag's `count()` | Only the path was stored. | They are refused, like their dataset and bag. |

A store of Zarr's, and fsspec's files and mappers, are still stored as the places that they name. The guide says so.

**Test.** `tests/values/test_xarray.py`.
