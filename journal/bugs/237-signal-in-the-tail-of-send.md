# Bug 237: a signal near the end of `send` was raised though the message had gone

**How it showed.** One in eleven signals during a `send` of 40 MB were raised from a send that had sent, so a retry delivered it twice.

**Found by.** A tester of the clients.

**Cause.** After the message had gone, `send` freed its copy of the body. It also had to get the GIL back, and an asyncio send ran more Python.

**Fix.** It follows [the rule for the end of a call](234-signal-in-the-tail-of-recv.md). On the main thread, a send that has to wait now does all but its last write without the GIL. Then it takes the GIL, looks for a signal, and writes.
An asyncio send wakes those behind it before each step, so that it has no call to make after its last.

**Cost.** Such a send encodes its request twice, and is not sent while another thread keeps the GIL.

**Test.** `test_a_signal_while_send_tidies_up_is_not_raised_from_it`, `test_a_send_that_has_sent_does_not_wait_for_another_thread` and `test_a_signal_at_any_instant_of_a_send_on_a_loop_sends_nothing` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case, which passes. But most alarms in a loop of small sends were still raised from one that had sent, which is [bug 332](332-signal-in-the-last-step.md).
