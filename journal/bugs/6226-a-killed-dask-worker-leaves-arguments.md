# Bug 6226: a killed Dask worker leaves the arguments that were on their way to it

**Found by.** A model that tested the clients and connectors.

**How it shows.** A Dask worker is killed while the scheduler is sending it tasks. They run elsewhere, and are right. But the scheduler holds every handle of that batch for as long as it runs. Under a plain load in which workers were killed or retired, five values stayed after 45 s. They are no tickets, so `moorings cancel` can't free them.

**Cause.** The scheduler's write fails, and Tornado keeps the error in its stream. That error's traceback reaches the batch and the connection, whose `weakref.finalize` holds the stream, so the cycle is never collected. In plain Dask it costs only a few pickles.

**Not fixed.** It was left for worse bugs, and no fix was tried. `OnScheduler.remove_worker` could clear that traceback. Any other connection whose write fails may keep its message in the same way.

**Test.** `test_the_arguments_that_were_on_their_way_to_a_killed_worker_are_freed`, in `tests/with_dask/test_failures.py`, is expected to fail. One argument is slow to pickle, so that the kill lands at that moment.
