# Bug 6109: a stopped job leaves a silent gap in its output

**Found by.** A model that tried other systems' public bug reports on Moorings.

**How it showed.** A model wrote each day's fields and published its checkpoint. Its reader was behind, so two steps waited for room when the job was stopped. Their checkpoints were saved, and the next job never wrote those days.

**Cause.** `write` returns before its step is confirmed, and `publish` did not wait for that.

**Fix.** `publish` waits for its worker's steps. That alone would have made a checkpoint wait for a slow reader, even in a signal's handler. So the table takes two of a team's steps beyond `keep`, and it is the next `write` that waits. Rank 0 asks the table for room only when both are taken, so a stream that keeps up has no more entries. The same number of steps is stored as before.

The wait only peeks at the writer's news, and takes no turn. If a rank has yet to write after 5 s, it warns and goes on, since that rank may be waiting for the name. If the writer has ended and no call has said so, `publish` raises once. Raising whenever steps may be lost was rejected: it would fail the `publish` in a program's own recovery.

**Cost.** A `publish` after a `write` waits for the slowest rank's write and one append, and looks each millisecond. A job that loads a stream with both places taken waits in its first new `write`, and not its third.

**What went wrong.** This caused [bug 6281](6281-a-team-hangs-on-a-stream-that-was-once-full.md) and [bug 6282](6282-a-publish-with-a-short-timeout-never-succeeds.md).

**What is left.** Rank 0 being paused, or a share's backup taking 5 s, looked like a late rank ([bug 6284](6284-a-checkpoint-passes-a-step-that-is-moving.md)). A checkpoint that is not a published name still needs a `flush` first. The model checker runs the new request, and its judge objects if a team's step waits below `keep` + 2.

**Tests.** `test_a_save_of_a_full_stream_has_every_step_before_its_checkpoint`, `test_a_handler_that_lands_in_a_write_to_a_full_stream_can_publish`, `test_publish_waits_for_a_late_rank_and_then_goes_on_with_one_warning`, `test_publish_says_once_that_a_step_has_gone_with_its_writer`, in `tests/streams/test_publishing_after_steps.py`.
