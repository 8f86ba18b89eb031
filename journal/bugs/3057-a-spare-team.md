# Bug 3057: a spare team on one rank mixed steps for good

**Found by.** A model that showed the items of the known list.

**How it showed.** One rank made a team that it never used. Every later team joined its step n with the others' step n + 1.

**Cause.** Each worker counted its own teams, and nobody compared the counts.

**Fix.** A rank that passes over a team tells the others at its next team's first call. One that is in the passed team, and has made fewer, ends both, and all begin again from one count. If a rank gives up its first call before another has begun, that looks just like a late rank, which must keep working. Only `step=` tells those apart. Since [bug 4063](4063-a-loop-that-skips-a-call-mixes-steps.md), later teams are refused too. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_spare_team_fails_each_call_on_every_rank` in `tests/arrays/test_teams_ending.py`. It fails on cf8c3f30.

**What is left.** A spare team can still hang its ranks or mix their steps: bugs 3416, 3417 and 3418. The fix of bug 3361 stays, since that bug gave a wrong answer to a correct program.
