# Bug 3109: a shuffle frees values whose keepers live

**Found by.** A model that tested what the project's own records admit.

**How it shows.** The scheduler's node is down when a Dask worker moves its half of a rechunk. Before it is back, that worker's node is restarted. Neither keeps any of the values, yet the shuffle fails with `HandleExpired`.

**Cause.** Without the scheduler's node, the shards are held only by a reusable ticket, which ends with its maker's node (`python/moorings/dask/_shuffles.py`). The fix of bug 1104 traded a leak for this.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_shuffle_survives_restarts_of_nodes_that_keep_none_of_its_values`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
