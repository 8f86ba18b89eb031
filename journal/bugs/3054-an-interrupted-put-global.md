# Bug 3054: a handler's exception ended a `put_global` that the program then repeated

**Found by.** A model that tested the Python client.

**How it showed.** A signal's handler raised an ordinary `Exception` during the put. The others got `Refused` and went on, this rank repeated the call, and every later array had two steps.

**Cause.** Any `Exception` from the put was taken for the rank's own failure.

**Fix.** The put now waits in Rust, which knows an interruption from a failure. A handler can still raise while Python converts the arguments. That is known from the traceback, by a frame that is an installed handler's or that was given the frame which it interrupted. A handler written in C that raises an ordinary `Exception` there is still taken for a wrong argument. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_handlers_exception_leaves_a_put_global_to_be_repeated` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
