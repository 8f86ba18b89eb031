# Bug 6374: a rank that has written on a silent host looks late

**Found by.** The model that fixed [bug 6284](6284-a-checkpoint-passes-a-step-that-is-moving.md), which left it.

**How it shows.** A rank's node is paused, and its `write` returns. Rank 0's `publish` warns that not every rank has written, and goes on. If the job then stops, its checkpoint is ahead of its stream.

**Cause.** Rank 0 knows of a share only once that has reached its own host.

**Not fixed.** Before rank 0 calls a rank late, it could make a round trip to that rank's node, behind any mail from there. That has not been tried.

**Test.** `test_publish_waits_on_for_a_rank_that_has_written_on_a_silent_host`, in `tests/streams/test_publishing_after_steps.py`, is expected to fail.
