# Bug 6281: a team hangs on an empty stream that was once full

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Rank 0 wrote two steps before it sent rank 1 what that needed for them. Its second write never returned.

**Cause.** After the fix of [bug 6109](6109-a-stopped-job-leaves-a-gap.md), a stream that was one item over its `keep` left the ranks one place, and only the next append brought that up to date. The author had seen this, and wrongly taken it for a small delay.

**Fix.** While one place is taken and a share has yet to come, rank 0 asks the table again every half second, and tells the ranks of any change. A standing request would need no polling, but a writer has one answer in the table, which its next append needs.

**Cost.** Up to two entries a second for such a stream, and up to half a second before the second place is free.

**Test.** `test_a_rank_can_be_two_steps_ahead_again_once_a_full_stream_has_emptied`, in `tests/streams/test_publishing_after_steps.py`.
