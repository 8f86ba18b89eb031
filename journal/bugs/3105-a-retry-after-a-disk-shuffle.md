# Bug 3105: a retry after Dask's shuffle on disk finds its values freed

**Found by.** A model that tested the connectors.

**How it shows.** A task after `Bag.groupby(..., shuffle="disk")` fails once. Its retry, after other work, raises `HandleExpired`.

**Cause.** That shuffle pickles through `partd`, which `nearest_pickler` in `python/moorings/dask/_pickles.py` does not know. So each handle is an open ticket, which the first attempt spends.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_retry_after_a_disk_shuffle_finds_its_values`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
