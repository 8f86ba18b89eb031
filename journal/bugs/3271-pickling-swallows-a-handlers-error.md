# Bug 3271: a signal handler's `TypeError` during pickling is swallowed

**Found by.** A model that listed what the project's own records admit.

**How it shows.** The handler raises while `send` pickles its body. The send returns as if nothing had happened.

**Cause.** Those errors are taken for a body that needs cloudpickle, which is tried next.

**Still open.** No fix has been tried.

**Test.** `test_a_handlers_type_error_during_pickling_reaches_the_program`, in `tests/api/test_late_signals.py`, is expected to fail.
