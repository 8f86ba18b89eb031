# Bug 358: an interrupted asyncio flush forgot a loss, and the next one confirmed the message

**How it showed.** A message was lost, and alarms came at random in its sender's flush. After 183 of 620 that raised, the repeated flush returned. A blocking flush had no such fault.

**Found by.** A tester of the fix of [bug 310](310-a-task-is-not-told-of-its-loss.md).

**Cause.** A call that had failed was closed once more, and Python looked for signals after that. The handler's exception replaced `PeerGone`, which is raised only once.

**Fix.** Nothing looks between a call's last step and its error, just as for its result (`_driver.py`). The same alarms then hid no loss.

**Cost.** None.

**Test.** `test_a_signal_at_any_instant_of_a_flush_on_a_loop_hides_no_loss` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case and the test on Python 3.12.1 and 3.13.0. None of 1,207 interrupted asyncio flushes hid a loss, nor did 628 blocking ones. No new case was tried.
