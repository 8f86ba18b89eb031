# Bug 3111: Dask's shuffle on disk keeps its values for good

**Found by.** A model that tested the connectors.

**How it shows.** `Bag.groupby(..., shuffle="disk").take(1)` reads only the first output. Values are still stored 25 s after Dask has ended.

**Cause.** As in [bug 3105](3105-a-retry-after-a-disk-shuffle.md), each handle is an open ticket. Here nobody loads it.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): the scheduler cancels the tickets once Dask needs the shuffle's directory no more.

**Test.** `test_a_disk_shuffle_frees_the_values_that_nobody_reads` and `test_a_dataframes_disk_shuffle_lets_go_once_its_result_is_made`, in `tests/with_dask/test_side_paths.py`.
