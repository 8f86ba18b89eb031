# Bug 3109: a shuffle frees values whose keepers live

**Found by.** A model that tested what the project's own records admit.

**How it shows.** The scheduler's node is down when a Dask worker moves its half of a rechunk. Before it is back, that worker's node is restarted. Neither keeps any of the values, yet the shuffle fails with `HandleExpired`.

**Cause.** Without the scheduler's node, the shards are held only by a reusable ticket, which ends with its maker's node (`python/moorings/dask/_shuffles.py`). The fix of bug 1104 traded a leak for this.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): the Dask worker makes an open ticket, whose name the scheduler has been told first. That needs no node of the scheduler's, and does not bring bug 1104 back.

**Test.** `test_a_shuffle_survives_restarts_of_nodes_that_keep_none_of_its_values`, in `tests/with_dask/test_side_paths.py`.
