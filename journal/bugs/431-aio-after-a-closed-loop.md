# Bug 431: calls that were left on a closed loop held up an asyncio worker's later ones

**How it showed.** A loop was closed while a `send` waited. On the next loop, every send to that receiver waited for it, for ever. If that loop was on another thread, a `recv` that was left made each wake-up panic.

**Found by.** A tester of the clients.

**Cause.** The worker kept the closed loop's calls, and their places among its sends.

**Fix.** On leaving a closed loop it cancels those calls, and starts new lists. The old tasks know only the old lists, so it does not matter when they are collected.

**Cost.** None.

**Test.** `test_calls_that_were_left_on_a_closed_loop_hold_up_no_others` in `tests/processes/test_aio.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. 100 loops were closed with two `recv`s waiting, before or after a message came, and with their tasks collected or not. The next loop got that message each time.
