# Bug 234: a signal near the end of `recv` lost the message

**How it showed.** One in seven signals during a `recv` of 20,000 handles and an enumeration lost that message.

**Found by.** A tester of the clients.

**Cause.** After its last look for signals, `recv` dropped a spare of each handle, which took milliseconds. Python raised the signal as the call returned, and threw the result away.

**Fix.** One rule for the end of every call that takes, sends or spends, in `crates/python/src/tail.rs`: after its last look, a call only makes itself final.

- Its result is made before the look, as making an object can start a collection.
- What it has used is freed in a pending call. Python runs that just after its own look, so a signal that comes meanwhile is raised when the program has the result.
- It does not wait for the GIL ([237](237-signal-in-the-tail-of-send.md)).
- Python code of ours that stands between it and the program makes no call ([202](202-signal-in-the-wrapper-of-dumps.md), [224](224-aio-recv-many-interrupted.md)).

**Cost.** A pending call for each `send` and `recv` on the main thread, which was not timed. With asyncio, what a call has used is freed at the program's next call of anything.

**Test.** `test_a_signal_while_recv_tidies_up_does_not_lose_the_message` in `tests/processes/test_signals.py`.

**Attacked.** A tester sent real alarms at random instants into `send`, `recv`, `recv_many`, `dumps` and `loads`, blocking and on a loop: over 200,000 calls on Python 3.11, 3.12 and 3.13. No call that raised within our Python code had taken, sent or left anything.
But the last step of a blocking call was open to a signal, which is [bug 332](332-signal-in-the-last-step.md). The tests of signals pass on all three versions, and the case that first showed this bug passes. No later Python was tried.
