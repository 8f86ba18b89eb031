# Bug 851: the end of an `aio.Worker` swallowed what a signal's handler raised

**How it showed.** A program wrapped its worker for each request. Of 300 alarms within 60 µs of a wrapper's end, 143 were printed as "Exception ignored", and the program ran on. That wrapper's thread often stayed too.

**Found by.** A tester of the fix of [bug 787](787-an-asyncio-wrapper-keeps-a-thread.md), which caused it.

**Cause.** That fix ran Python in a weak reference's callback, where no exception can be raised.

**Fix.** The wrapper's end runs no Python. The loop listens for its wake-ups only once a call has paused, so until then it is freed as any object is. After that a native callback wakes the loop, which stops listening. If a signal stops that, the loop is woken again.

**Cost.** A wrapper that has waited keeps its thread until the loop next polls. As in any callback of a loop's, what a handler raises just then is only logged.

**Test.** `test_the_end_of_a_wrapper_runs_no_python_that_could_swallow_a_signal` in `tests/processes/test_aio.py`.

**Attacked.** A tester reran the case, in which none of 300 signals was lost, and saw its test fail without the fix. The rest was only read.
