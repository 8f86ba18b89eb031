# Bug 3824: a failed Dask task keeps its arguments once `result()` has raised

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a task that was given a handle raises. The program catches the error of `future.result()` or `client.gather`, and lets go of the future, the exception and the handle. Five such tasks left five values 30 s later, though the client collected garbage throughout. Cancelling the keys in `client.futures` frees them. It passes with `future.exception()`, and with a collection's own `compute()`.

**Promise.** Memory is back within 15 s of the last drop. The fine print says that an exception's handles hold until Python collects it, as in bug 1102, but no collection helps here.

**Cause.** Dask keeps the exception in `client.futures`, and raises that very object. Its traceback then has the frames that have the future, so the future is never released, and the scheduler never forgets the task. Dask shares the blame, and nothing in `python/moorings/dask` breaks that chain.

**Given up**, after the attempt below. The chain lies within Dask's client, so a fix must change how its futures keep their errors, and that gave errors in place of a leak. Cancel a future that has failed.

**An attempt that was undone.** The exception and the traceback were given to an object that a key's futures share, and the client's state kept only a weak reference to that. The exception alone was not enough, since the task's traceback leads to the frame that unpickled it.
The test then passed, and so did those of `with_dask/test_tasks.py`. But when four threads submitted the same three failing tasks again and again, with frequent collections, 98 of 1,583 calls raised `AttributeError`, and one timed out. The cause was not found. It may be a race of Dask's own between releasing a key and submitting it again, which the leak hides.

**Test.** `test_the_arguments_of_a_task_whose_result_raised_are_freed` in `tests/with_dask/test_failures.py`.
