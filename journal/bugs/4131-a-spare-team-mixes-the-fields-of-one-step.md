# 4131: a spare team mixes the fields of one step

**Found by** a model that fixed [bug 4061](4061-a-spare-and-a-skipped-step-mix-fields.md), by playing 840 programs.

**How it showed.** Each step has a team for heat and one for salt, and every call gives `step=`. One rank has a spare team. Another gives up its first call before that rank begins, or skips it. An array then has one rank's salt and the other's heat, with no error.

cf8c3f30 mixes such programs too. It is [bug 3418](3418-a-late-rank-with-a-spare-team-mixes-steps.md), where `step=` does not help.

**Cause.** Nobody is in a call of the spare when its news comes, so nobody doubts it. Both fields have one step.

**Given up.** No fix is possible. Rank 0 gives up heat in its first team, and puts salt in its second. Rank 1 never uses its first, and calls in its second. In a correct program it has skipped heat, and gives salt. With a spare it gives heat. The two differ only in the tile's elements. A different `step=` for each call tells them apart. See [a team's identity](../superseded/team-identity.md).

**Test.** `test_a_late_rank_with_a_spare_team_mixes_no_fields_of_one_step` in `tests/arrays/test_skipped_steps.py`, an expected failure.

**How it ended.** Fixed by [the local rule](../decisions/naming-teams.md), as bug 3418 was. The test is unchanged, but for its mark.
