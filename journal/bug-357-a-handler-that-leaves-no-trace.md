# Bug 357: `put` and `send` swallow the exception of a handler that leaves no trace

**How it showed.** A handler removed itself, deleted its `frame` argument, and raised: `TypeError` while `send` was pickling, or `TimeoutError` while `put` searched a compressed state. The call returned, six times of six.

**Found by.** A tester of the fix of [bug 331](bug-331-put-swallows-a-signal.md).

**Cause.** A handler is known by its code, or by its arguments. Unpickling [reads the handlers first](bug-225-handler-not-recognised.md), in case one removes itself. Pickling reads them only after the exception.

**Still open.** Pickling could read them first too, for 64 short calls each time. That was not tried.

**Test.** `test_a_send_raises_the_exception_of_a_handler_that_leaves_no_trace` in `tests/test_signals.py` is expected to fail.
