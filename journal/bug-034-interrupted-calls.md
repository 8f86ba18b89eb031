# Bug 34: Ctrl-C loses a message, frees a ticket's values, or leaves a holder

**How it showed.** A signal up to 100 ms before a call's answer, or while a body was unpickled, was raised as the call ended. `recv` lost its message, a load freed the ticket's values, `dumps` left a ticket that nobody had, and `connect` left the name taken.

**Cause.** A call looked for signals only every 100 ms, and nothing undid one that had its answer. A handler's own exception in the middle of unpickling was also taken for `BadMessage`.

**Fix.** A call whose result must not be thrown away looks for a signal last of all, and is undone if one raises. A message goes back to its place in the order of arrival, with its handles and nests. Where
unpickling runs the program's code, that gets copies of the handles, so it may drop them. A load is [taken back by the node](bug-035-failed-load-spends-ticket.md). A ticket is withdrawn, and a new worker closed. `send` looks before each try.
A handler's exception is known by a frame in its traceback that was given the frame below it as an argument.

**Cost.** A message with handles whose body has a class or is a pickle costs a duplicate and a drop for each handle. The form of a pickled handle has changed.

**Test.** `tests/test_interruptions.py`: the tests of `recv`, `recv_many`, loads, `dumps` and `connect`.

**What remains.** A signal after the last look is raised in the caller's code, as with any function. For `pickle.loads` that look is at the last handle, unless later objects run Python. A handler that is written in C and raises an ordinary `Exception` in the middle of unpickling still counts as `BadMessage`. What a body's own code has done by then, such as loading a ticket of its own, is not undone.
