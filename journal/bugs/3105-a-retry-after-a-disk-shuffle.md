# Bug 3105: a retry after Dask's shuffle on disk finds its values freed

**Found by.** A model that tested the connectors.

**How it shows.** A task after `Bag.groupby(..., shuffle="disk")` fails once. Its retry, after other work, raises `HandleExpired`.

**Cause.** That shuffle pickles through `partd`, which `nearest_pickler` in `python/moorings/dask/_pickles.py` does not know. So each handle is an open ticket, which the first attempt spends.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): before a batch is written, it gets a ticket that the shuffle's directory owns.

**Test.** `test_a_retry_after_a_disk_shuffle_finds_its_values`, in `tests/with_dask/test_side_paths.py`.
