# Bug 5532: a `done` that was given up left a stale state, or a loan that nothing could end

**How it showed.** A `done(state=...)` timed out or was cancelled, and the program read on. If the table had taken it, `reader.state` was still the one before, and the next `done` was accepted. So a count built on `reader.state` lost an item in silence. If the state had a handle and the item was dropped, the request was abandoned instead. The item then stayed lent, its reader could read no more, and the cursor's other readers waited for good.

**Found by.** [The check of streams](../runs/checking-streams.md), by reading the code, and then with a paused leader.

**Cause.** Only the `Item` knew of its request, and only a repeat of `done` heard the answer.

**Fix.** The reader keeps each `done` that has been sent, as a writer keeps its appends. Its next `read` or `done` first hears the outcome. If that is a failure, it gives the item back and raises.

**Test.** `test_a_done_whose_caller_gives_up_goes_on_and_the_next_read_has_its_state` in `tests/streams/test_streams_under_faults.py`.
