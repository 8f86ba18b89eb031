# Bug 6064: closing a writer in a signal's handler hangs

**Found by.** A model that tested the clients.

**How it showed.** A SIGTERM handler called `out.close()` in the middle of an `append`, and never returned. In a team's writer the same call ended the writer.

**Cause.** The handler waited for a turn that a call lower on its own stack had.

**Fix.** A line of callers knows their threads. A second call from one thread is refused, unless both are tasks, and that ends nothing. The handler can still publish. There is one exception: a team's `write` with no `step` ends the writer, since another rank's handler may have been let through, and nothing would show that.

**Cost.** A handler can't close the writer itself. It has to raise, or set a flag.

**What went wrong.** The second test first sent signals in a loop, and hung in 6 runs of 15 on busy cores. Its handler had entered itself inside the lock of Python's thread pool. It now sends one signal at a time.

**Tests.** `test_a_handler_that_lands_in_append_can_publish_but_not_use_that_writer`, `test_a_handler_that_lands_in_a_teams_write_is_refused_and_ends_nothing`, in `tests/streams/test_callers_at_once.py`.
