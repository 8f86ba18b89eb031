# 3417: a kept spare team mixes steps that overlap

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** If one rank keeps a spare team, each step has a new team and no `step=`, and another rank begins a step in a thread while its last one still waits, a global array has tiles of both steps, with no error or timeout before it.

cf8c3f30 has it too. The ranks are in the call together, which, by the code, the fix of bug 3057 refused until that of bug 3361 (57e81a6f).

**Cause.** Only a call that has stopped waiting notes a doubt (`note_unfinished` in session/teams.rs). While it still waits, its rank's next team is matched with the other rank's current one.

**Fix.** A doubt is noted as soon as a call hears of it, and later teams wait until it is settled. See [a team's identity](../superseded/team-identity.md), which has the cost. If the first call had ended before the other rank began its own, that is [bug 3418](3418-a-late-rank-with-a-spare-team-mixes-steps.md).

**Test.** `test_a_kept_spare_team_mixes_no_steps_that_overlap` in `tests/arrays/test_skipped_steps.py`.
