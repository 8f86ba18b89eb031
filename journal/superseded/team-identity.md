---
topic: Languages and tools
summary: "Matching teams by counting, and the spare teams that can't be told from correct programs."
---

# A team's identity

**Superseded** by [a local rule and a name](../decisions/naming-teams.md). The doubts of this page are deleted. Its argument that counting can't be exact still holds.

## The problem

`Team(worker, ids)` has no name and waits for nobody. So ranks can match their teams only by counting. A rank that makes one too many, a *spare*, joins its step n to the others' step n + 1 ([bug 3057](../bugs/3057-a-spare-team.md)). Two fixes guessed which teams were spares: one from a team's being passed over, and one from a timeout. The first caused bug 3361, and the second bug 3419, and it missed bug 3417.

## The rule

The n-th team that each rank makes of some workers is one team. If a rank, in a call of a team, hears that one who has made more has passed that team over, the team is *in doubt*. **No later team goes ahead on that rank until the other has settled the doubt by what it does.**

| the other rank | then |
| --- | --- |
| uses the team, as its news or any answer of rank 0 shows | It was late. All goes on. |
| lets go of it unused | It was a spare, or that rank skipped a step. The calls are refused, and so are all later teams of those workers. |
| goes | `PeerGone`. |

If this rank lets go of the team first, the two can never meet in it, and its later teams are refused while the doubt lasts. The first build had them wait, which could be for good.

Nothing sets the counts right. So ranks that make the same teams are never joined wrongly, whatever they skip.

A timeout no longer means anything to a team's identity.

## What no rule can do

Moorings sees which teams are made, used and let go of. It can't see which step a tile is of. Each program on the left makes the same calls, at the same times, as the correct one beside it.

| with a spare | correct | so |
| --- | --- | --- |
| [3416](../bugs/3416-a-kept-spare-team-leaves-every-rank-waiting.md): rank 1 keeps team 0 unused, and calls in team 1. Rank 0 calls in team 0. | [3361](../bugs/3361-two-teams-are-taken-for-one.md): rank 1's thread for team 0 is late. | To refuse the first after any time refuses the second, if its thread is later still. Both wait. |
| [3417](../bugs/3417-a-kept-spare-team-mixes-steps-that-overlap.md): rank 0 then calls in team 1 too, with its next step. | [3419](../bugs/3419-a-timeout-in-one-team-has-a-sound-second-team-refused.md): it does so with the right field. | To answer the second at once mixes the first's steps. Both wait, and the second goes on when its late rank comes. |
| [3418](../bugs/3418-a-late-rank-with-a-spare-team-mixes-steps.md): rank 0 gives team 0 up before rank 1 begins. Both call in team 1. | All ranks make a new team, since rank 1 was too late for the last. | To hold up the first holds up that recovery for good. Both are answered. |
| Rank 1 keeps team 0 unused, and calls in team 1. Rank 0 hears of that, gives team 0 up, and calls in team 1 with its next step. | [3726](../bugs/3726-a-skipped-step-has-every-later-team-refused.md): rank 1 has skipped a step, and kept its team. | To answer the second mixes the first's steps. Both are refused. |

So no rule ends all four, or even one without harming its twin. A rule gives both programs of a line the same outcome, and they need different ones. Only the program can tell them apart, and to demand that of it would break every program of cf8c3f30 that has a team.

## Options

The chosen one and the last three were built.

| option | why not |
| --- | --- |
| Count, and check nothing | It never harms a correct program. But any spare would mix steps in silence again. |
| Match teams by first use, and refuse if their counts differ | It mends 3416 to 3418, and refuses all three correct programs above. |
| `Team()` waits for all ranks | It would hang programs that make every rank's team in one thread, and block an event loop. |
| A name for each team | It is exact, but no existing program gives one. |
| An equal `step=` lets a later team go ahead | With a team for heat and one for salt in each step, a spare joins one rank's heat to another's salt, at an equal step. That turns a refusal into a wrong answer. `test_an_equal_step_does_not_join_one_field_to_another` guards against it. |
| Excuse a team that was made before another failed | A spare may be let go of with a failed team too, and fields are then mixed: [bug 4141](../bugs/4141-teams-that-are-made-again-are-refused-for-good.md). |
| Different steps end a doubt | One rank may have skipped while the other has a spare: [bug 4061](../bugs/4061-a-spare-and-a-skipped-step-mix-fields.md). |
| Count afresh once a spare is let go of | A loop lets go of a skipped team too, and is then one call apart for good: [bug 4063](../bugs/4063-a-loop-that-skips-a-call-mixes-steps.md). |

Each build below played 840 programs of two ranks and four steps. They had a spare or none, a skipped step or none, kept or rebound teams, one or two teams for each step, `step=` or not, and seven timings. Each cell has how many ended right, ended in errors, and gave a mixed array.

| build | no spare | a spare |
| --- | --- | --- |
| cf8c3f30, which only counts (the half without `step=`) | 78, 6, 0 | 0, 87, 249 |
| the last two options | 98, 46, 24 | 60, 400, 212 |
| only the last | 80, 64, 24 | 60, 420, 192 |
| neither, as chosen | 80, 88, 0 | 0, 544, 128 |

Of the 168 with no spare, the 56 that skip nothing all end right. In the 128 that are still mixed, the other rank had skipped or given up its first call before the spare's news came ([3418](../bugs/3418-a-late-rank-with-a-spare-team-mixes-steps.md), [4131](../bugs/4131-a-spare-team-mixes-the-fields-of-one-step.md)).

## Cost

One correct program that used to end now waits: a rank calls in the second team and only then in the first, while another begins the first in a thread before it has made the second. It has to make both teams first. A call that waits for a doubt looks every 20 ms.

A rank that skips a step's team while another waits in it looks like one with a spare, so later teams are refused (bugs [3726](../bugs/3726-a-skipped-step-has-every-later-team-refused.md) and [4021](../bugs/4021-a-rebound-team-after-a-skipped-step.md)). So does one that an error keeps from using a team ([bug 4141](../bugs/4141-teams-that-are-made-again-are-refused-for-good.md)). Such a program, like one with a spare, must connect new workers, or list them in another order.
