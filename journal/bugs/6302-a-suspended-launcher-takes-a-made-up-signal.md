# 6302: a suspended launcher takes a made-up signal

**Found by** the test of [6102](6102-one-signal-reaches-the-model-twice.md), on busy cores with delayed threads. It was never released.

**How it showed.** The launcher exited with 125 in 3 runs of 20, in a test that stops and continues it after a SIGTERM.

**Cause.** If a process is stopped past the end of its `signal.sigtimedwait`, Python 3.11.7 returns a result that it never filled in. The launcher had begun to wait in that way for its early saves, and passed the garbage on as a signal. Three lines of Python show it.

**Fix.** It calls that only with no time, which can't be interrupted, and sleeps in between.

**Test.** `test_a_suspension_after_a_sigterm_is_no_signal` in `tests/launching/test_warnings.py`.
