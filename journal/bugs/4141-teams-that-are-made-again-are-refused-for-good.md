# 4141: teams that are made again after an error are refused for good

**Found by** a model that tested the fix of [bug 4063](4063-a-loop-that-skips-a-call-mixes-steps.md), which caused it.

**How it showed.** Three ranks make two teams before they use either, and make both again after any error. One run of the first team has a wrong tile on rank 2. Rank 0 is no neighbour, so it finishes that run and waits in the second team. Every later team is then refused on every rank, with "has made more teams". All had made the same teams.

So it is with one team, if a rank has an exception between `Team()` and its first call, and all try that step again.

Before that fix, both programs went on after a `Refused`. On cf8c3f30 they go on after a `Timeout`, the second only if the timeouts fall well.

**Promise.** After a failed run, the guide says to make a new team. The changelog says to make both teams before you use either.

**Cause.** The failing rank lets go of its second team unused, so `find_spare`, in `session/teams.rs`, takes that for a spare. The doubt now outlives the new count.

**Given up**, after one attempt. A team that a rank had made before it heard of another's failure was excused: if it was passed over, only that team was refused, and the counts stayed. The first program then ended right, 4 times of 4, and the 120 programs of `arrays/test_teams_out_of_step.py` mixed nothing. The second program was still refused.

But a program that is refused today got one rank's salt beside another's heat, 3 times of 3. It makes the very calls of the first program. Its last rank's second team is a spare, and after the error that rank goes on to salt while the others go on to heat. Only the tiles' elements differ, so every rule that answers one mixes the other.

The second program has such a twin too. A rank drops a spare and calls in its next team, while the other is refused and goes on to its next field, at the same step.

To undo the fix of bug 4063 would bring back a wrong answer in a plain loop, which is worse. See [a team's identity](../superseded/team-identity.md).

The error used to say "connect a new team". It now names what helps: new workers, or the ids in a new order. Making a plan in each team before any run avoids the first program's trouble.

**Test.** The first two tests in `tests/arrays/test_teams_ending.py` are expected to fail. Beside them are the twin, and the guide's way round.

**How it ended.** Under [the local rule](../decisions/naming-teams.md), teams that are made again under a new name always work, and both tests now give one for each try. Without a name they are still refused, as the twin must be, and the error says what to do. The guide names every team that it makes again.
