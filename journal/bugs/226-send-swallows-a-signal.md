# Bug 226: `send` swallowed the exception of a signal's handler

**How it showed.** A third of the alarms that came during sends of small dataclasses were never raised.

**Found by.** A tester of the clients.

**Cause.** The encoder took any `Exception` to mean that the body needs pickle. Pickling took a `TypeError` to mean that it needs cloudpickle, in the same way.

**Fix.** Wherever a failure leads to another way of writing a body, a handler's exception is now raised.

**Cost.** None that is known.

**Test.** `test_a_handlers_exception_is_not_taken_for_a_body_that_needs_another_way` in `tests/processes/test_signals.py`.

**Attacked.** A tester reran the first case, and found a relative in `put`, [bug 331](331-put-swallows-a-signal.md). Of the random [alarms](234-signal-in-the-tail-of-recv.md), three were swallowed, on Python 3.12 and 3.13. Each came in a weak reference's callback in Python's import code, where Python prints an exception and goes on.
