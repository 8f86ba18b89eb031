# 3728: a signal in a recv waits out the next sleep

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A signal lands as a direct `recv` ends, and the program's next call is one such as `time.sleep`. The handler runs only once that wait is over.

The fix of bug 332 (9fbde069) caused it: cf8c3f30 raises at once, but may lose the message.

**Cause.** _mail.py returns with the signal pending. Python next looks for one after the following native call, which the signal came too early to interrupt.

**Open.** No fix was built. The fix that caused it stays, since a lost message is worse than a late handler. By the code, a direct `loads` has it too since the fix of bug 3727.

**Test.** `test_a_signal_in_a_recv_does_not_wait_for_the_next_sleep` in `tests/api/test_signals_before_sleeps.py`, an expected failure.
