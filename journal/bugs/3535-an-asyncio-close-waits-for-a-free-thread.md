# Bug 3535: an asyncio `close` waits for the threads that it should end

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, an asyncio `close` hangs if a process pool has a task, and every thread of the loop's default executor is busy, as in that worker's own `recv`. It passes if the pool has no task.

**Promise.** Calls wait on the event loop and not on threads, and `close` makes other calls raise `Refused`.

**Cause.** Whenever `_queues.may_have_items()`, even if no item has a handle, `aio.Worker.close` runs the blocking `close` in the loop's default executor. There it waits behind the calls that only it would end. That came with the fix of bug 3102.

**Fix.** That `close` has a thread of its own.

**Test.** `test_an_asyncio_close_needs_no_thread_of_the_default_executor` in `tests/processes/test_aio.py`.
