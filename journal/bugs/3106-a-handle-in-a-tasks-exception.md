# Bug 3106: Dask frees the value in a task's exception

**Found by.** A model that tested the connectors.

**How it shows.** A task puts its state, and raises it in an exception. Its future is kept as a published dataset. Some seconds later the exception's handle raises `HandleExpired`.

**Cause.** Dask's pickle of a handle is a cancelled ticket, and `python/moorings/dask/_exceptions.py` gives those of an exception no holder.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_failed_future_holds_the_handle_in_its_exception`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
