# 3728: a signal in a recv waits out the next sleep

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A signal lands as a direct `recv` ends, and the program's next call is one such as `time.sleep`. The handler runs only once that wait is over.

The fix of bug 332 (9fbde069) caused it: cf8c3f30 raises at once, but may lose the message.

**Cause.** _mail.py returns with the signal pending. Python next looks for one after the following native call, which the signal came too early to interrupt.

**Given up.** No rule can end it. Some time passes between the last look for signals and the return. A signal in that time is either raised there, which loses the message, or left for Python's next look. Python has the same gap before any `time.sleep`, with no Moorings call before it.

| before the sleep | alarms that waited it out |
| --- | --- |
| nothing | 1 of 2,000 |
| `recv` of 10 bytes | 1 of 2,000 |
| `recv` of 100 KB | 70 of 1,000 |
| the same, and then a native call, after which Python looks | 9 of 1,000 |
| `recv` of 10 MB | 5 of 1,100 |

The gap could be narrowed. By the code, most of it is the `madvise` with which a long body's pages are forgotten, and that could come before the last look. That was not built. A direct `loads` has the gap too.

**Test.** `test_a_signal_in_a_recv_does_not_wait_for_the_next_sleep` in `tests/processes/test_late_signals.py`, an expected failure.
