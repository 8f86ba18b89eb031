# Bug 4063: a plain loop that skips one call joins later calls to the wrong ones

**Found by.** A model that tested the fix of [bug 3726](3726-a-skipped-step-has-every-later-team-refused.md).

**How it shows.** Every rank runs `team = Team(worker, ids)` for each day, and none has a spare. Rank 1 skips day 2. One call is refused on each rank, and from then on every array has rank 0's day beside rank 1's next, with no error. cf8c3f30 gives every later day right.
With `step=` and one team a day, every later call is refused. With `step=` and two, a skipped call joins one rank's heat to the other's salt on every later day.

**Promise broken.** No result has parts of two different calls. The guide asks only for `step=` of a program that skips a step.

**Cause.** The loop lets go of the skipped team, so `find_spare`, in `session/teams.rs`, takes it for a spare. That refuses rank 0's day 2 and rank 1's day 3, and both count afresh. The fix of bug 3726 compares steps only for a team that is kept.

**Fix.** A doubt outlives the new count, so every later team of those workers is refused. Ranks that make the same teams can no longer be joined wrongly. A program with a spare no longer recovers by itself, and this loop's later days are refused: [bug 4021](4021-a-rebound-team-after-a-skipped-step.md). See [a team's identity](../superseded/team-identity.md).

**Test.** `tests/arrays/test_skipped_steps.py`, and `tests/arrays/test_teams_out_of_step.py`, which plays 120 programs.
