# Bug 6284: a checkpoint gets ahead of a step that is still moving

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** A step of 100 MB took over 5 s to reach its backup. `publish` warned that a rank had yet to write it, and went on. The model was killed, and its checkpoint was ahead of its stream.

**Cause.** The fix of [bug 6109](6109-a-stopped-job-leaves-a-gap.md) gives up after 5 s unless rank 0 has every share. A share arrives only once its put is saved, so a slow one looks like a late rank.

**Fix.** A team of one now waits for as long as it takes. For larger teams it is open, for want of time. Each rank would send a short word ahead of its share, and rank 0 would tell all once it has every such word. That costs one more message for each rank and step, and has not been tried.

**Test.** `test_publish_waits_on_for_a_step_that_has_yet_to_reach_its_backup`, in `tests/streams/test_publishing_after_steps.py`.
