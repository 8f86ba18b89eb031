# Bug 332: a signal in the last step of a short call parted the program from its result

**How it showed.** Alarms came at random in a loop of small sends. 646 of 880 were raised from a send that had sent, so the retry delivered it twice. In a loop of `recv`, 325 of 821 lost a message.

**Found by.** A tester of the fixes of bugs [234](234-signal-in-the-tail-of-recv.md) and [237](237-signal-in-the-tail-of-send.md).

**Cause.** What follows a call's last look for signals is brief, but it is much of a brief call. Python looks again as a native method returns, and throws the result away.

**Fix.** `send`, `recv`, `recv_many` and `loads` are now Python functions, as `dumps` is, and Python does not look as those return. The same loops then had no fault in 2,560 signals on Python 3.11, or in 2,990 on 3.12.
The pending call now comes after the program's next call, which may wait for long. So a send's handles, and those in a received body, are no longer left to it.

**Cost.** A small `send` takes 1.7 µs and its `recv` 1.5, where they took 0.6 and 0.4 before this and the fix of bug 234. That is the best of 200 rounds, on a busy machine.
If a message with a class in it is thrown away unread, its values stay until the program's next call has returned.

**Test.** `test_a_signal_after_the_last_look_comes_when_the_program_has_the_result` in `tests/processes/test_signals.py`. `test_a_handle_that_is_thrown_away_is_dropped_before_the_programs_next_call` guards against the late free.

**What remains.** The signal is raised at the program's next look, so the program must store the result first.

**Indirect calls.** Python looks at once after a call that is made through `*args`, `**kwargs` or native code, such as `functools.partial`. With `**kwargs`, 1,551 of 2,220 alarms made a send deliver twice, and 589 of 1,596 lost a message.

- A message can now be put back until that look is over. It is, if nothing has been read from it, and an exception that has reached the caller frees it there, at the instruction that made the call.
- An indirect `loads` on the main thread becomes final only as its caller goes on, which is [seen by tracing](034-interrupted-calls.md).
- A `send` can't be undone. So from the last look of an indirect `send` or `dumps`, a handler in C stands in for Python's own, and passes the signal on just after that look. A mask would only send it to another thread, such as NumPy's.

With real alarms on Python 3.11, 3.12 and 3.13, 47,000 such calls of `recv` were stopped, and none lost a message. Before, 1,389 of 8,940 did. Of 52,000 sends that were stopped, none had sent, where a quarter had. That leaves out the case below.
`test_a_signal_after_the_last_look_of_an_indirect_call_does_not_lose_the_message` and the tests after it show this.

Every `send` and `recv` takes 1 to 2 µs more. An indirect `send` on the main thread takes 20 to 50 µs, and is traced as a plain pickle's load is, with [the same limits](../../docs/reference/limits.md).
If its caller is native code that goes on to wait or compute, a signal in the first 0.1 s is held until any Python runs, or a second one comes.

**Three faults of that mend.**

- Any call that was made while the handler ran, by it or by another thread, ended the time in which a message could be put back (bug 520). Now only the main thread ends it, and not while any frame above is at the calling instruction. The tester's alarms then lost none in 3,422 stopped calls on Python 3.11, where they had lost one in ten.
- `list(iter(partial(recv, timeout=1), None))` put its last message back as it timed out. Native code frees its list before the exception reaches the caller, which now tells the two apart.
- In `list(map(work, map(worker.loads, tickets)))`, a `Timeout` from `work` took the last load back, and its ticket stayed (bug 521). Now only an interruption that begins in the caller's own frame, or in a handler that runs there, does so.

`test_a_message_is_put_back_though_calls_are_made_while_the_handler_runs`, `test_a_loop_in_c_that_times_out_puts_no_message_back` and `test_a_ticket_stays_spent_if_the_code_that_its_load_feeds_raises` show them.

**On Python 3.13.** There a frame does not show whether its call went through native code, so 1,505 of 3,000 alarms made a `send` through `functools.partial` deliver twice.
Now a call counts as indirect whenever it may be. Native code must have a reference to the method that it calls, so only a method that nothing else refers to is known to be called directly.
None of 15,000 alarms was then raised from a `send` that had sent, on each of 3.11, 3.12 and 3.13: directly, by `partial`, by `methodcaller`, or from a variable.
The cases `[partial]` of the three tests of an indirect load, `send` and `dumps` failed before on 3.13. `test_a_direct_call_is_not_traced` guards the usual call.

That costs a program on 3.13 which keeps such a method, as in `send = worker.send`, or has another thread in it. Its main thread's calls are traced, and a `send` takes 35 µs for 8.
After [eight million of them](315-python-runs-out-of-tracing.md) the tracing stays on, and a recursive function ran 14 times slower. That is why not every call counts. The two late frees below now occur on 3.13 too.

**Given up: sent twice.** `test_a_send_that_has_sent_is_not_raised_from` is expected to fail, in two cases.

- A wrapper that is itself called indirectly can lose the result of a `send`, a `dumps` or a `loads`. No fix is possible: the call has returned to the wrapper, which may run on for any time, and whose own result is what is lost, as any function's can be.
  To hold the signal until then would keep Ctrl-C from any program whose `main` is called through `*args`. For the same reason a signal is not held if it finds the thread stopped for over 0.1 s in the last step, as it would a native caller that waits.
- `_thread.interrupt_main` passes no handler in C. Another thread can't call it in that instant, as it needs the GIL, and none of 9,000 such signals did harm. A finalizer that the call's arguments set off can.
  A stand-in for the handler in Python was tried, and passed that case. But it must raise the signal again, which writes to the wake-up descriptor again: one signal ran an event loop's callback twice. That was undone.

**Given up: two late frees.** Both must be told from a result that Python's look throws away, whose ticket a retry needs.

- A ticket that `map` loads is spent only as the next load begins or the instruction ends. A function that `map` feeds begins under that instruction, but so does a finalizer that runs before the look, and neither need be given the result.
  `test_a_ticket_is_spent_before_the_code_that_its_load_feeds_returns` is expected to fail.
- If native code has had the result, and a signal stops it before any Python has run, the ticket is open again. Take `partial(loads, ticket)()`, and `deque(map(loads, [ticket]), 0)`, each with a signal at its end. Both free the result and raise at the instruction that called.
  Only the first may be tried again. `test_a_ticket_stays_spent_if_a_signal_stops_the_native_code_that_its_load_feeds` is expected to fail.

**Attacked.** A tester reran the first case, and measured what is still open. Direct calls, also of a method kept in a variable, had no fault in over 10,000 alarms on Python 3.11. The wrappers had brought [bug 355](355-stop-iteration-became-value-error.md).
After that mend, another tester's direct calls had no fault in over 14,000 alarms on Python 3.12.1, or in 7,376 on 3.13.0.
On 3.13.0 the loop had to move into a function of its own: there a handler's exception can escape the `try` round a `while`, even without Moorings.

A tester stopped about 210,000 indirect calls of `send`, `recv`, `recv_many`, `dumps` and `loads` with real alarms, on Python 3.11, 3.12 and 3.13, alone and under `coverage`, with a wake-up descriptor. No message was lost or repeated, and no signal lost. But a `recv` still loses its message if the handler, or another thread meanwhile, makes a call: about one stopped call in ten (bug 520). And the fix brought a leak: a `Timeout` from code that `map(worker.loads, ...)` feeds leaves the last ticket open (bug 521).

**A timeout is no signal.** A tester found that a `Timeout` from a native method, as in `map(Handle.fetch, map(worker.loads, tickets))`, still took back the load that had fed it, and left its ticket open. Such an error has no frame of a handler, and no longer counts.
`test_a_ticket_stays_spent_if_the_native_call_that_its_load_feeds_times_out` fails without that.

**Attacked again.** A tester of these mends reran the cases of bugs 520 and 521, and saw eight cases of the tests fail without them. On Python 3.11, real alarms stopped about 100,000 indirect calls, a quarter of them beside threads that called, forked and ran `os.system`. No message was lost or repeated, and no signal lost; `os.system` can leave the stand-in in place, which still passed on 8 signals of 8. But with no signal, a `Timeout` from a native method such as `fetch`, which `map(worker.loads, ...)` feeds, still leaves the last ticket open (bug 581).

**Attacked again.** A tester reran the script of bug 581 once, and it passes. The mend was otherwise only read.

**Attacked again.** A tester of the mend for Python 3.13.0 sent 1,000 alarms at each of eight ways to call `send`: directly, by `partial` in three forms, `methodcaller` with and without a proxy, `operator.call` and `map`. None was raised from a call that had sent, where about 300 were in each indirect way before the mend. Another 62,000 calls under alarms, some beside threads and forks, lost and doubled nothing, and left no value. The arguments for the parts that were given up were only read, and no fix was seen for them.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The undoing by tracing has been removed, so a signal just after the effect again parts a `recv` from its message. A socket does the same. A passing test still records today's behaviour, and must go with a fix.

`test_a_recv_that_a_signal_stops_as_it_returns_has_taken_nothing`, in `tests/processes/test_late_signals.py`, is expected to fail.

**Fixed again for direct calls.** `send`, `recv` and `recv_many` are Python functions that make the native call by reading an attribute, so Python looks for no signal until the program has the result. Nothing is traced. Of 2,000 alarms in a loop of `recv` on Python 3.11, 225 lost a message before, and none after.
`test_a_signal_as_a_direct_call_returns_comes_once_the_program_has_the_result`, in the same file, shows it.

**Cost.** A small `send` takes 1.28 µs for 0.58, and its `recv` 1.16 for 0.49. Those are the best of 50 rounds, on a busy machine.

**Given up** for a call through `functools.partial`, `*args` or `**kwargs`, which is the expected failure. Python throws that result away outside any code of ours, and the four series of attempts above each caused further bugs.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
