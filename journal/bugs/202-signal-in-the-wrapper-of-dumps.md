# Bug 202: a signal in the wrapper of `dumps` left a ticket for good

**How it showed.** About one in 250 interrupted calls raised in `Worker.dumps` itself, and its values stayed.

**Found by.** A tester of the core.

**Cause.** Python looks for signals after each call of native code. In the wrapper, nothing undid the call then.

**Fix.** By [the rule for the end of a call](234-signal-in-the-tail-of-recv.md), the wrapper makes its call by unpacking an iterator, after which Python does not look. The ticket's spare copies are freed before the last look.

**Cost.** None that is known.

**Test.** `test_a_signal_at_any_instant_of_dumps_leaves_no_ticket` in `tests/processes/test_signals.py`.

**Attacked.** A tester's random [alarms](234-signal-in-the-tail-of-recv.md) interrupted over 50,000 calls of `dumps` on three versions of Python, and no value stayed. The first case passes.
