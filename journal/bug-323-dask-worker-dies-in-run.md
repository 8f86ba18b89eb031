# Bug 323: a Dask worker that dies as it answers `run` leaves a ticket

**How it showed.** A function in `client.run` returned a handle, and its worker was killed before the answer had gone. The value stayed until `moorings cancel`.

**Found by.** A tester of the fixes for bugs 221 and 233.

**Cause.** An open ticket holds such a handle on its way, and only the dead worker knew of it. By reading, the same goes for a task that is killed as it submits or scatters handles.

**Still open.** No fix was tried. A ticket that ended with its maker would free the value under an answer that had been sent. The client could name a worker of its own for the ticket to be addressed to.

**Test.** `test_a_worker_that_dies_as_it_answers_run_leaves_nothing` in `tests/test_dask.py` is expected to fail.
