# Bug 3981: a repair needs a longer rearrangement

**Found by** the model that fixed [bug 3881](3881-groups-do-not-change-places.md).

**How it shows.** A large value loses a keeper. It would fit if a second host made way for several groups of the first, or if three hosts made way in turn. It stays short of a backup, so a second death loses it.

**Cause.** A newcomer asks [a second host](../superseded/making-way.md#a-second-host) for room for one group only, and that host asks nobody.

**Given up.** The fix of bug 3881 was the attempt, and this test still fails with it. There one host can tell that its moves will be enough. With several, each would move groups before it knew that the others could.
That needs one planner that knows every group's size, which was not built.

**Fix.** The planner is gone. A group that fits nowhere [overdraws its newcomer](../decisions/overdrafts-and-moves.md), as far as the job has memory free.

In a job with no memory free beyond its stores, groups move out of the way, and then [at random](../decisions/shuffles.md).

**What is left.** Layouts from which no series of moves leads to an arrangement, since a move must copy a group before it frees it. They are 5 of 1,647 tight ones in such a job, and none in a job with memory to spare.
[No rule can repair them from there](../decisions/shuffles.md#what-no-rule-can-do) unless it leaves a whole value with one copy, or in one rack, or takes memory that the job does not have.
But three of the five had a way at the death, which the repairs of other groups closed. [Repairing the largest first](../decisions/largest-first.md) was tried, and does not mend that.

**Test.** `test_a_host_makes_way_for_two_groups_of_another`, in `tests/keeping/test_repairs.py`, passes. So does `so_does_one_whose_job_has_no_memory_to_spare_if_any_moves_lead_there`, in `testing/sim/tests/layouts/main.rs`.
`so_does_one_whose_job_has_no_memory_to_spare`, beside it, is expected to fail, and so is `so_does_one_whose_job_has_no_memory_to_spare_if_any_did_at_the_death`.

**A lead.** Of 12 random tight layouts, 3 stayed short of a backup, both with the fix of bug 3881 and without it. In those a `lookup` timed out 45 s after the death, even of a value with both its keepers.
That showed with and without the fix when 16 clusters ran at once, and never with 3. The cause is not known, and the harness was not ruled out.
