# Bug 34: Ctrl-C loses a message, frees a ticket's values, or leaves a holder

**How it showed.** A signal up to 100 ms before a call's answer, or while a body was unpickled, was raised as the call ended. `recv` lost its message, a load freed the ticket's values, `dumps` left a ticket that nobody had, and `connect` left the name taken.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A call looked for signals only every 100 ms, and nothing undid one that had its answer. A handler's own exception in the middle of unpickling was also taken for `BadMessage`.

**Fix.** A call whose result must not be thrown away looks for a signal last of all, and is undone if one raises. A message goes back to its place in the order of arrival, with its handles and nests. Where
unpickling runs the program's code, that gets copies of the handles, so it may drop them. A load is [taken back by the node](035-failed-load-spends-ticket.md). A ticket is withdrawn, and a new worker closed. `send` looks before each try.
A handler's exception is known by a frame in its traceback that was given the frame below it as an argument.

A plain pickle's loads become final only when its unpickler is seen to have returned. At first that was guessed for one that the program keeps, as `dill` does: a line that no longer ran had succeeded. So an interruption in some other
object spent the tickets. Now the first handle gives the calling frame a trace function, whose first event is either the call's exception or the next instruction. Loads whose end is never seen are taken back.
That also mends [bug 101](101-reused-unpickler.md), and two relatives: a pickle that `pickletools.optimize` had shortened spent its ticket at once, and so did a signal that came after the last handle with no Python left to run.

**Cost.** From a plain pickle's first handle to the end of that call, the thread is traced, so Python code in it runs more slowly. A debugger or a coverage tool still gets every event. One that takes the frame over meanwhile
can leave the tickets open. A message with handles whose body has a class or is a pickle costs a duplicate and a drop for each handle. The form of a pickled handle has changed.

**Test.** `tests/processes/test_interruptions.py`: the tests of `recv`, `recv_many`, loads, `dumps` and `connect`. For kept unpicklers, `test_a_kept_unpickler_that_is_interrupted_in_another_object_has_spent_nothing` and the three after it.

**What remains.** A signal after the last look is raised in the caller's code, [when it has the result](332-signal-in-the-last-step.md). A handler that is written in C and raises an ordinary `Exception` in the middle of unpickling still counts as `BadMessage`. What the code of a plain pickle or of a fetched value has done by then, such as loading a ticket of its own, is not undone, but for [a plain pickle in `__setstate__`](317-interrupted-after-an-inner-pickle.md).

**Attacked.** A second reader sent signals at random instants into 1,500 loads of open tickets and 1,500 of addressed ones, mixed with `timeout=0`, and none was lost or left. That reader found the case of the kept unpickler, and mended two more. A `pickle.loads` spent its tickets
if an object's own code raised `Unavailable` or `Timeout`, as a fetch in `__setstate__` may. Such a load is now taken back. `test_a_pickle_whose_own_code_waited_in_vain_can_be_loaded_again` failed before.
And a message that was put back was lost if its own code had loaded a ticket. Loads that the code of a message or a ticket makes now become final only with that.
`test_an_interrupted_body_that_loads_a_ticket_of_its_own_can_be_opened_again` failed before.

**Checks replaced.** `test_a_load_that_is_taken_back_does_not_open_what_another_has_spent` now makes its other load on another thread, as one that the body itself makes is taken back with it. It demands the same.

A third reader found that this left two tickets for good, though their loads had returned: one loaded by a worker that the body's code then closed, and one loaded in a child that it forked.
Closing a worker on that thread now makes such loads final, and a child is inside no body. `test_a_ticket_that_a_bodys_code_has_loaded_is_spent` failed before, both ways. The replaced check is as strict.
A fourth reader read that mend, ran its test on busy cores, and made no new attack.

A tester of the tracing ran the quick tests of `tests/processes/test_interruptions.py` on Python 3.12.1 and 3.13.0, and all passed. On those and 3.11, eight ways of loading were interrupted and tried again, among them `dill`, a generator and a coroutine.
That was alone, under `cProfile`, each core of `coverage`, `trace`, `pdb` and `line_profiler` 5, and beside loading threads and suspended greenlets. No ticket was lost or left. An editor's debugger was not tried.
The tester found bugs [315](315-python-runs-out-of-tracing.md), [317](317-interrupted-after-an-inner-pickle.md) and [319](319-a-profiler-in-c.md).
