# Bug 3055: a run that was interrupted was run twice

**Found by.** A model that tested the Python client.

**How it showed.** Ctrl-C came 40 ms before the neighbour began. The run raised `KeyboardInterrupt`, and its repeat was taken for the next run.

**Cause.** A wait looks for signals every 100 ms, so the run ended with the signal pending.

**Fix.** A call is over only when its result is read, which is the last thing before the return, just after a look for signals. That holds for an error too. For a signal after the return, the program can give `step=`. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_call_that_ends_with_a_signal_pending_is_not_made_twice` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
