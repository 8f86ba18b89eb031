# 3418: a late rank with a spare team mixes steps

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** If one rank has made a spare team, kept or not, and another gives up a step before that rank begins it and takes the next in a new team with no `step=`, a global array has tiles of both steps, with no error.

cf8c3f30 has it too. It is a gap in the fixes of bugs 3057 and 3361.

**Cause.** A rank tells of a spare only at its next team's first call. By then the other has made as many teams, so `ahead` in session/teams.rs finds nothing, and it looks like a rank that skipped the step.

**Given up.** No fix is possible. Rank 1 makes a team, never uses it, and gives its second team the tile of day 1. In a correct program it has skipped day 1, which rank 0 gave up, and gives that team the tile of day 2. The two differ only in the tile's elements. The second must work: it is how a team is made again without a late rank's call, and `test_a_new_team_gets_no_tile_that_was_meant_for_an_earlier_one` has it. `step=` tells them apart. See [a team's identity](../superseded/team-identity.md).

**Test.** `test_a_late_rank_with_a_spare_team_mixes_no_steps` in `tests/arrays/test_skipped_steps.py`, an expected failure.

**How it ended.** Fixed by [the local rule](../decisions/naming-teams.md). "No fix is possible" assumed that the twin must be answered. It is now refused too, and a name answers it. The rank with the unused team never goes ahead, so it does not matter when its news comes. The test is unchanged, but for its mark.
