# 4202: a rank keeps the parts of a plan that it never got

**Found by** the audit's run `apart`, in which one value of 44,800 bytes was left at the end.

**How it shows.** Rank 0's host dies when it has answered only some ranks' `plan`. One of those runs the plan, and sends its parts. The others get `PeerGone`, and keep the parts until their workers close.
It also shows with no fault, if a rank's `plan` times out and the team is given up.

**Promise.** Memory comes back once nobody can use it.

**Cause,** by reading. A team that ends discards the mail of each series of calls that it has, in `arrays/ranks.rs`. A plan gets its series only when `plan` returns, so nothing ends that tag.

**Open.** No fix has been tried. `Ranks::leave` could also end the tag that the unfinished call's plan would have had.

**Test.** `test_a_rank_lets_go_of_the_parts_of_a_plan_that_it_never_got`, in `tests/arrays/test_teams_ending.py`, is expected to fail.

**How it ended.** Fixed by [one series of calls](../decisions/naming-teams.md). A plan has no tag of its own any more, so the team's end lets go of every part. The test is unchanged, but for its mark.
