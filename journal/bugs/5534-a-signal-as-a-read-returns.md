# Bug 5534: a signal just as a read returned left its item lent

**How it showed.** Of 220 reads that an alarm interrupted, two kept their loans. The program had no `Item` to end them with, so each later read was `Refused`, and the stream filled.

**Found by.** [The check of streams](../runs/checking-streams.md), with alarms at random moments.

**Cause.** The loan counted as seen when the native call returned. Some Python code ran after that, in which a handler could raise.

**Fix.** A cursor's loan counts as seen when the program first uses its item. One that is dropped before that was never read. A `try` around the remaining code would only have made the gap smaller. Plots are as before, since one may read merely to wait.

**Test.** `test_an_item_that_never_reached_its_program_was_never_read` in `tests/streams/test_streams.py`.
