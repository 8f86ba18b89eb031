# Bug 894: with Dask in threads, a passing fault replaced a result by a lasting stand-in

**How it showed.** With `processes=False`, a task returned a carried handle while no backup could be made. Its copy on another worker was a `LostHandle`, and Dask dropped the original as a spare.

**Found by.** A tester of the clients.

**Cause.** The receiver's handle came from a ticket, and any failure to make that gave a stand-in.

**Fix.** After an error that may pass, the receiver gets `copy.copy(handle)`, which needs no ticket.

**Cost.** That copy belongs to the same Moorings worker as the original, and is void once that is closed.

**Test.** `test_dask_in_threads_passes_on_a_handle_that_cannot_be_saved` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester's script fails on the code before the fix and passes on it: tasks on both workers read the result after the outage. Arguments, queues and variables in threads were only read.
