# Bug 55: closing a worker freed a queued Dask task's argument

**How it showed.** A task was submitted inside `with moorings.connect()`. When the block ended, the task's argument was freed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `moorings.dask` held its handles through `current_worker()`, which is whatever the user connected last.

**Fix.** It has a worker of its own in each process, which is never the current one.

**Cost.** One more worker in each process. A handle of another worker is handed over to that one by a ticket, so submitting or returning it takes two more ticket calls.

**Test.** `test_closing_a_worker_of_ones_own_takes_no_handle_from_dask` in `tests/with_dask/test_tasks.py`.

**Attacked.** A second reader restarted the scheduler's node, and a Dask worker's, with listed and with carried values. Old results, new results and new arguments all read rightly afterwards.
