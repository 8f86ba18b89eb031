# Bug 961: a passing fault fails a peer-to-peer rechunk for good

**How it showed.** The blocks of a rechunk had carried handles, and no backup could be made for a few seconds as they were sent. It raised `RuntimeError('P2P ... failed during barrier phase')`, from `NotSaved`, in 3 of 3 runs. With `method="tasks"` it waited, as docs/dask.md promises, and was right.

**Found by.** A tester of the Dask support. fe3c4e0 fails too.

**Cause.** `held` in `python/moorings/dask/_shuffles.py` lets a passing error of `anchors_of` escape, and Dask's buffer keeps it. By reading, the same goes for `open_ticket` in `hold`, and for `load`.

**Still open.** There was no time to try a fix. `held` could try `anchors_of` and `hold` again every `RETRY_SECONDS` after a passing error, until the run is closed.

**Test.** `test_a_shuffle_of_carried_handles_waits_for_a_backup` in `tests/test_dask.py` is expected to fail.
