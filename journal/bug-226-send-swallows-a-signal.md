# Bug 226: `send` swallowed the exception of a signal's handler

**How it showed.** A third of the alarms that came during sends of small dataclasses were never raised.

**Found by.** A tester of the clients.

**Cause.** The encoder took any `Exception` to mean that the body needs pickle. Pickling took a `TypeError` to mean that it needs cloudpickle, in the same way.

**Fix.** Wherever a failure leads to another way of writing a body, a handler's exception is now raised.

**Cost.** None that is known.

**Test.** `test_a_handlers_exception_is_not_taken_for_a_body_that_needs_another_way` in `tests/test_signals.py`.
