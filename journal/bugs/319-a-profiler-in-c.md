# Bug 319: under `line_profiler` 4, `pickle.loads` of a handle raised `TypeError`

**How it showed.** Every such load raised `LineProfiler.__call__() takes 2 positional arguments but 4 were given`.

**Found by.** A tester of the fix of [bug 34](034-interrupted-calls.md), which brought it.

**Cause.** The load passes each event to what `sys.gettrace()` gave. For a trace function that is written in C, that is only its data, which need not take events.

**Fix.** What can't be called with an event is left out, and the load goes on. That shows only when Python is called, and a load whose first ticket was damaged failed sooner.
It put the data back as if it were a trace function, so the thread's next call raised `TypeError`. Now a load under another's tracing first calls an empty function.

**Cost.** Such a profiler records nothing more until it is enabled again. Python's stable interface has no way to put it back. Version 5 of `line_profiler` takes events.

**Test.** `test_a_pickle_is_loaded_under_a_profiler_that_python_cannot_call` and `test_a_damaged_pickle_under_such_a_profiler_spoils_no_later_call` in `tests/tickets/test_interrupted_loads.py`.

**Attacked.** A tester loaded good and damaged pickles under a trace function in C, on Python 3.11, 3.12 and 3.13, and found the case of the damaged ticket.

A tester loaded a damaged pickle under the real `line_profiler` 4, on Python 3.11. It led to a `TypeError` without the fix, and not with it, and the test fails without it too. Since the fix of bug 332, a `send` through `*args` turns that profiler off as well.
