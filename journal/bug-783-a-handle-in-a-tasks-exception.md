# Bug 783: a passing fault makes a lasting stand-in of a handle in a Dask task's exception

**How it showed.** A task raised an exception with a carried handle in it, while no backup could be made. The client got a `LostHandle`, which raises `NotSaved` for ever. The exception does not hold its value in any case, so whoever does still has it.

**Found by.** A tester of the clients.

**Cause.** Dask pickles an exception once, on the worker's event loop, and keeps the bytes. A carried handle has no ticket until its value has been saved anew.

**Given up.** Dask never asks for that pickle again. To raise the error from it was tried: Dask then replaces the task's exception by a bare `Exception` with its text, so the program loses the type and all the other arguments too. To wait would stop that worker's event loop for as long as the fault lasts.

**Test.** `test_a_handle_in_an_exception_that_is_raised_while_no_backup_can_be_made` in `tests/test_dask.py` is expected to fail.
