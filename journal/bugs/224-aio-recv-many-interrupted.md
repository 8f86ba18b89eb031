# Bug 224: an interrupted asyncio `recv_many` lost the earlier messages of its batch

**How it showed.** A signal came while the fifth of eight messages was unpickled. The retry got the last four.

**Found by.** A tester of the clients.

**Cause.** The batch was gathered in Python, and each message was final by itself. Any other asyncio call could lose its result too, to a signal in the Python that ran after it.

**Fix.** The batch is opened by the blocking call's code, which puts all back. And every asyncio call follows [the rule for the end of a call](234-signal-in-the-tail-of-recv.md): its result is taken last of all, by reading an attribute.
A call that is closed before that puts its message back, takes its load back, or withdraws its ticket. An interrupted `connect` closes its worker.

**Cost.** None that is known.

**Test.** `test_an_interrupted_recv_many_on_a_loop_leaves_all_that_it_had_taken`, and the tests of a signal at any instant, in `tests/processes/test_signals.py`.

**A lost wake-up.** An ordinary exception that a handler raises in one of the event loop's callbacks is only logged by asyncio. If the callback was to wake a call, that waited beyond its timeout, or for ever.
Now each timer has a second one, and a bell's callback that is interrupted wakes every call. If the exception came as the future handed its task's next step to the loop, that step is taken anyway.
This costs one more timer for each wait, and reads asyncio's private `Future._callbacks`. The exception is still only logged, as asyncio does with any. A second one in the same wake-up is not allowed for.
`test_a_signal_in_a_callback_of_the_loop_does_not_hang_a_call` and `test_a_signal_at_any_instant_of_a_wake_up_does_not_hang_a_call` show it.

**Attacked.** A tester's random [alarms](234-signal-in-the-tail-of-recv.md) lost nothing in an asyncio `send`, `recv`, `recv_many`, `dumps` or `loads`. They were kept out of the loop's own code. The first case passes. The fix of `connect` was only read, and its test run.

A tester raised from 4,776 real alarms inside the wake-up callbacks, over 38,000 asyncio calls of `recv`, on Python 3.11, 3.12 and 3.13, with asyncio's loop and with uvloop. No call hung or gave a wrong answer. Without the fix, the first alarm hung a call on each version, and the three test cases fail. Two exceptions in one wake-up were not tried.
