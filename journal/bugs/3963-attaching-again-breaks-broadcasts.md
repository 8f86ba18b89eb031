# Bug 3963: attaching again breaks Dask's broadcasts

**Found by.** A model that tested the fixes of values and Dask.

**How it shows.** The scheduler's plugin `moorings` is unregistered, and `attach` is called again. `client.run` then raises `TypeError`.

**Cause.** Not traced. Probably the scheduler's handler is wrapped twice, in `python/moorings/dask/_runs.py`.

**Open.** No fix has been tried.

**Test.** `test_dask_works_after_the_plugin_is_removed_and_attached_again` in `tests/integrations/test_attaching_after_removal.py` is expected to fail.
