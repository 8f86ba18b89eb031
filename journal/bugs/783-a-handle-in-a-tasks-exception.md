# Bug 783: a passing fault made a lasting stand-in of a handle in a Dask task's exception

**How it showed.** A task raised an exception with a carried handle in it, while no backup could be made. The client got a `LostHandle`, which raises `NotSaved` for ever. The exception does not hold its value in any case, so whoever does still has it.

**Found by.** A tester of the clients.

**Cause.** Dask pickles an exception once, and keeps the bytes. A carried handle has no ticket until its value has been saved anew.

**Tried first.** To raise the error from the pickle: Dask then replaces the task's exception by a bare `Exception` with its text. A tester then saw that the task itself can wait, though the event loop can't.

**Fix.** A task whose exception has handles in it does not end until that has been pickled with no stand-in for a passing fault. It tries twice a second, off the event loop, and stops when its worker closes. That also goes for an `async` task.

**Cost.** Such a task keeps its thread for as long as the fault lasts, even if it is cancelled.

**Test.** `test_a_handle_in_an_exception_that_is_raised_while_no_backup_can_be_made` in `tests/with_dask/test_outages.py`. It [no longer demands](../runs/test-changes.md#a-tasks-exception-bug-783) that the task ends during the fault.

**Attacked.** A tester found a fix left to try. Dask calls `error_message` on the task's own thread, which can wait there until the exception's handles have been saved, while the event loop runs on. With a trial of that, the exception arrived with a good handle after a fault of 8 s, once; without it the handle was lost. The test would have to stop waiting for the task during the fault.
