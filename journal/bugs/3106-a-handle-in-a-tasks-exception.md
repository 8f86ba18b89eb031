# Bug 3106: Dask frees the value in a task's exception

**Found by.** A model that tested the connectors.

**How it shows.** A task puts its state, and raises it in an exception. Its future is kept as a published dataset. Some seconds later the exception's handle raises `HandleExpired`.

**Cause.** Dask's pickle of a handle is a cancelled ticket, and `python/moorings/dask/_exceptions.py` gives those of an exception no holder.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): the Dask worker and the scheduler hold an exception as they do a result. The exceptions of `run` and `run_on_scheduler` had the same fault.

**Test.** `test_a_failed_future_holds_the_handle_in_its_exception` and the two after it, in `tests/with_dask/test_side_paths.py`.
