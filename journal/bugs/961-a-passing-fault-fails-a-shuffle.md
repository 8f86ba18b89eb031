# Bug 961: a passing fault fails a peer-to-peer rechunk for good

**How it showed.** The blocks of a rechunk had carried handles, and no backup could be made for a few seconds as they were sent. It raised `RuntimeError('P2P ... failed during barrier phase')`, from `NotSaved`, in 3 of 3 runs. With `method="tasks"` it waited, as docs/dask.md promises, and was right.

**Found by.** A tester of the Dask support. fe3c4e0 fails too.

**Cause.** `held` in `python/moorings/dask/_shuffles.py` let a passing error of `anchors_of` escape, and Dask's buffer kept it. The same went for `open_ticket` in `hold`, and for the loads as shards are received and read.

**Fix.** Each of those is tried again every second after a passing error, until Dask closes the run. All can be repeated: a shard's pickle spends nothing, and a read that fails leaves its shards in place.

**Cost.** A shuffle of handles waits for as long as the fault lasts, or until it is cancelled.

**Test.** `test_a_shuffle_of_carried_handles_waits_for_a_backup` and `test_a_shard_waits_for_its_receivers_node` in `tests/with_dask/test_shuffles.py`.

**Attacked.** A tester ran the four cases of the tests, which passed, but had no time to run them on the old code. The changed test is stricter: it has the same faults and answer, and excuses no error. By reading, a store that stays full now makes a shuffle wait until it is cancelled, which is the recorded cost.
