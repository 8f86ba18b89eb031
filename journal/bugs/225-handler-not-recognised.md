# Bug 225: a handler that changed its arguments made `recv` discard a message

**How it showed.** A signal's handler began with `del signum, frame`, and raised while a body was unpickled. `recv` raised `BadMessage`, and the message was gone. A plain `pickle.loads` spent its tickets.

**Found by.** A tester of the clients.

**Cause.** A handler's frame was known only by the present values of its arguments.

**Fix.** It is also known by its code: that of any signal's handler, now or when the unpickling began, since one may remove itself. Methods, partial functions and callable objects count.

**Cost.** Unpickling that runs Python first reads every signal's handler, which takes 64 short calls. If a body's own code calls a function that is also a handler, and that raises, the message is put back.

**Test.** `test_a_handler_is_known_whatever_it_does_to_its_arguments` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case, and ran the tests on Python 3.12 and 3.13. The rest was only read, and nothing was found.
