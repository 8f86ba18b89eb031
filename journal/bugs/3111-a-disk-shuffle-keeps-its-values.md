# Bug 3111: Dask's shuffle on disk keeps its values for good

**Found by.** A model that tested the connectors.

**How it shows.** `Bag.groupby(..., shuffle="disk").take(1)` reads only the first output. Values are still stored 25 s after Dask has ended.

**Cause.** As in [bug 3105](3105-a-retry-after-a-disk-shuffle.md), each handle is an open ticket. Here nobody loads it.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_disk_shuffle_frees_the_values_that_nobody_reads`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
