# Bug 355: a `StopIteration` came out of a call as `ValueError`

**How it showed.** A signal's handler, or a body's `__getstate__`, raised `StopIteration` in `send`, `recv`, `recv_many` or `dumps`. The call raised "not enough values to unpack".

**Found by.** A tester of the fix of [bug 332](332-signal-in-the-last-step.md), which had brought it to all but `dumps`.

**Cause.** `last_call` made its call by unpacking an iterator, which took the exception for its end.

**Fix.** It makes the call by a subscript, after which Python does not look for signals either.

**Cost.** About 0.3 µs for each such call.

**Test.** `test_a_stop_iteration_comes_out_of_a_call_as_it_is` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case and `tests/processes/test_signals.py` on Python 3.12.1 and 3.13.0, and found nothing. The subscript did not bring [bug 332](332-signal-in-the-last-step.md) back on either.
