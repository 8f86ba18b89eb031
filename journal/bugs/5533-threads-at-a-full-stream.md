# Bug 5533: appends that timed out at a full stream were added later, if threads shared the writer

**How it showed.** Three threads appended to a full stream with a timeout. One was told that nothing was added, and two that their appends went on. A program that trusts the promise about a `Timeout` for room, and repeats, adds them twice, and the writer's line has no bound.

**Found by.** [The check of streams](../runs/checking-streams.md), with no fault at all.

**Cause.** Any wait for the writer's turn counted as a wait for the cluster. And whichever thread had the turn worked on the others' appends, so they could not be taken back.

**Fix.** Calls take their turns in order, and none works on an append whose caller is still waiting. One that times out before its turn takes its append back. That removed the passing of outcomes between threads.

**Test.** `test_threads_that_time_out_at_a_full_stream_add_nothing` in `tests/streams/test_streams.py`.
