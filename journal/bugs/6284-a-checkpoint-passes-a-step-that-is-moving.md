# Bug 6284: a checkpoint gets ahead of a step that is still moving

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** A step of 100 MB took over 5 s to reach its backup. `publish` warned that a rank had yet to write it, and went on. The model was killed, and its checkpoint was ahead of its stream.

**Cause.** The fix of [bug 6109](6109-a-stopped-job-leaves-a-gap.md) gives up after 5 s unless rank 0 has every share. A share arrives only once its put is saved, so a slow one looks like a late rank.

**Fix.** Silence no longer ends the wait. After 5 s, `publish` asks rank 0 whether some rank is late, and goes on only once it is told so. Rank 0 says so if the rank that it waits for has no message that its node is holding back for a put. So a paused rank 0 is waited for too. The question travels behind the asker's own shares, so it is not even seen until those are saved.

**Rejected by reading.** A short word ahead of each share would cost a message for each rank and step. It would also be held back behind the same rank's share for another writer, and it would not help with a paused rank 0.

**Cost.** A step has no more messages. The gatherer wakes twice a second while it waits. The warning for a rank that is truly late comes after 5.5 to 6 s. While rank 0 is paused, `publish` waits until its timeout or that rank's expulsion, even if rank 0 has not written.

**What is left.** A share that can't leave a silent host still looks like a late rank ([bug 6374](6374-a-rank-on-a-silent-host-looks-late.md)).

**Tests.** `test_publish_waits_on_for_a_step_that_has_yet_to_reach_its_backup`, `test_publish_waits_on_for_a_rank_0_that_has_written_and_is_paused` and `test_rank_0_goes_on_without_a_late_rank_and_the_step_is_still_added`, in `tests/streams/test_publishing_after_steps.py`.
