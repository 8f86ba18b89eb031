# 3727: a late signal spends a ticket

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A signal's handler raises just as a direct call of `loads` ends. The ticket is spent and the program has no handles, so the values are freed.

No fix caused it: cf8c3f30 has it too. It is a gap in the fix of bug 332.

**Cause.** Python runs the handler as the native `_loads` returns inside `Worker.loads`, and throws the result away. The way of _mail.py would serve here too.

**Fix.** `loads` makes its native call as `recv` does, so a direct call returns before the handler runs.

**Cost.** `loads` now shares [bug 3728](3728-a-signal-in-a-recv-waits-out-the-next-sleep.md), which loses nothing. An indirect call still has [bug 332](332-signal-in-the-last-step.md).

**Test.** `test_a_direct_loads_that_a_signal_stops_has_spent_nothing` in `tests/processes/test_late_signals.py`.
