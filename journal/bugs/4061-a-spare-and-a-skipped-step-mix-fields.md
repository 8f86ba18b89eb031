# Bug 4061: a spare team and a skipped step join one field to another

**Found by.** A model that tested the fix of [bug 3726](3726-a-skipped-step-has-every-later-team-refused.md).

**How it shows.** Each day, every rank makes a team for heat and one for salt, and gives the day as `step=`. Rank 1 has a spare team, and rank 0 skips day 1.
From then on rank 0's call for heat is refused, and its call for salt returns an array with its own salt and rank 1's heat. Before that fix, every call timed out or was refused.

**Promise broken.** No result has parts of two different calls.

**Cause.** `note_doubts`, in `session/teams.rs`, has no doubt if the two calls give different steps. That shows that one rank has skipped a step, but not that the other has no spare.

**Fix.** That fix is undone, so bug 3726 is open again for calls with `step=`. If the rank with the spare has given up day 1 before the other calls, the fields are still mixed, as they were before: [bug 4131](4131-a-spare-team-mixes-the-fields-of-one-step.md).

**Test.** `tests/arrays/test_skipped_steps.py`.
