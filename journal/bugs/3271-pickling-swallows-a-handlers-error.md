# Bug 3271: a signal handler's `TypeError` during pickling is swallowed

**Found by.** A model that listed what the project's own records admit.

**How it shows.** The handler raises while `send` pickles its body. The send returns as if nothing had happened.

**Cause.** Those errors are taken for a body that needs cloudpickle, which is tried next.

**Fix.** As for [bug 3087](3087-a-fetch-swallows-a-handlers-error.md), here and where a put or a send tries another way with a class, a definition or another library's array.

**Cost.** A look at every signal's handler, for each body that needs cloudpickle.

**Test.** `test_a_handlers_type_error_during_pickling_reaches_the_program`, in `tests/processes/test_late_signals.py`.
