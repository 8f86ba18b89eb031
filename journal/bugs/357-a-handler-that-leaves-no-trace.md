# Bug 357: `put` and `send` swallowed the exception of a handler that leaves no trace

**How it showed.** A handler removed itself, deleted its `frame` argument, and raised: `TypeError` while `send` was pickling, or `TimeoutError` while `put` searched a compressed state. The call returned, six times of six.

**Found by.** A tester of the fix of [bug 331](331-put-swallows-a-signal.md).

**Cause.** A handler is known by its code, or by its arguments. Unpickling [reads the handlers first](225-handler-not-recognised.md), in case one removes itself. Pickling read them only after the exception.

**Fix.** Every place that catches an exception and goes on now reads the handlers before it begins. The functions that tell a handler's exception can't be called without them.

**Cost.** A few microseconds for each body that has a class or is pickled, and for each part that is searched.

**Test.** `test_a_send_raises_the_exception_of_a_handler_that_leaves_no_trace` and `test_no_step_of_pickling_swallows_the_exception_of_such_a_handler` in `tests/processes/test_signals.py`.

**Attacked.** A tester stopped `dumps` with real alarms whose handler left no trace, on Python 3.11. Before the fix, 3,982 of about 12,400 exceptions were swallowed, and after it 58 of about 31,200. In a second run, all 47 that were swallowed were raised in cloudpickle's own code or its look-up of a name, which catch `AttributeError` and `TypeError`. Five of the six test cases fail without the fix: `[of-TypeError]` passes either way.
