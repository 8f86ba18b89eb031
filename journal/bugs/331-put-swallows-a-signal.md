# Bug 331: `put` swallowed the exception of a signal's handler

**How it showed.** An alarm raised `TimeoutError` during the put of an object that had compressed its own pickle of a handle. The put returned, and the alarm was never raised.

**Found by.** A tester of the fix of [bug 226](226-send-swallows-a-signal.md).

**Cause.** The search for [inner pickles](058-handle-in-an-inner-pickle.md) took an `OSError` or a `ValueError` for data that can't be read. The comparison of an enumeration's values took any exception for a difference.

**Fix.** Both raise a handler's exception.

**Cost.** None that is known.

**Test.** `test_a_handlers_exception_is_not_taken_for_data_that_cannot_be_searched` in `tests/processes/test_signals.py`. The comparison was mended from reading, and has no test of this.

**Attacked.** A tester reran the first case, and found two relatives, bugs [357](357-a-handler-that-leaves-no-trace.md) and [359](359-a-signal-changes-a-fill-value.md). The comparison was only read.
