# Bug 359: a signal could give a masked array the wrong fill value

**How it showed.** Alarms raised `TypeError` at random in 20,000 fetches of a masked array. 442 were swallowed, and 363 of those arrays had the fill value 1e20 in place of -9. A `ValueError` could do the same.

**Found by.** A tester of the fix of [bug 331](331-put-swallows-a-signal.md).

**Cause.** Any `TypeError` from setting the fill value was taken for NumPy's refusal of its own default.

**Fix.** A handler's exception is raised, even if NumPy has wrapped it. None of the same alarms was then swallowed.

**Cost.** None.

**Test.** `test_a_signal_does_not_change_a_fill_value` in `tests/processes/test_signals.py`.

**What remains.** NumPy's own constructor can turn a handler's `TypeError` into `MaskError`, which the fetch raises.

**Attacked.** A tester reran the first case and the test on Python 3.12.1 and 3.13.0. No alarm was swallowed in 80,000 fetches. 221 came out as `MaskError`. No new case was tried.
