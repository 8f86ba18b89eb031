---
topic: Languages and tools
summary: "When a collective call is over, what ends a team, and what only a program can know."
---

# Keeping teams in step

**In part superseded** by [a local rule and a name](naming-teams.md): a team's calls and its plans' runs now have one series of numbers, and counts no longer jump.

## The problem

Ranks agreed on a call only by counting, and four files each decided whether it was over. Bugs 3051 to 3057 are seven ways in which one rank's count slipped, after which every array had parts of two steps. In bug 3058 a death left ranks waiting for good.

## The rules

- **One state machine,** in `arrays/calls.rs`, serves every language. A call is entered before its arguments are judged, keeps its progress, and is over only when its result is handed to the program.
- **Every message has its team's count and its call's number,** and the program's `step` if it gives one. C and Fortran have no `step`: nothing there raises after a return, and it would change their signatures.
- **An error that the ranks might not share ends the team.** That is any failed run, and two calls at once. Rank 0's or the root's refusal of a `plan` or `put_global` reaches all, so it does not.
- **A rank that goes, or drops the team and its plans, fails only the calls that need it.**

## Options

Only the chosen ones were built. The rest were rejected on paper.

| question | rejected | chosen |
| --- | --- | --- |
| How does the news of an end travel? | An ordinary send. It can time out or be throttled, and the old code ignored that. It would also fail a later `flush`. | A message that is queued whatever the throttle says, and that no flush asks after. |
| Who is told? | Only the first rank tells all. It may die half way, and those it reached stop in silence. | Each rank that fails tells all. That is N² short messages, as one transpose is. |
| Which calls fail? | All, at once. A slow rank would lose a step that the failing rank had finished. | The news says how many calls its sender finished. |
| Who decides a `put_global`? | The root. Two ranks that each think they are the root wait for good. | Rank 0, which passes the handles on. |
| When is a team counted? | At its first use. A rank that skips a team would join its next step to the others' last. | When it is made. |
| How are counts set right? | To the highest. With three different counts, one rank fails twice and another once. | All jump to the next multiple of 2⁴⁰. Since bug 4063, those teams are refused too. |
| How does a polled copy end? | Progress kept in `out`, which may be another array at the same address. Or a private copy, which doubles the memory. | The next try sees it through. |
| When is the tile summed? | At every call, which is a whole pass for a thin halo. | When a call is left unfinished. |

## What failed

- The first build leaked. A rank now stops listening when its team ends, so parts that came later stayed in its mailbox, and an existing test found 640,000 bytes left. The heartbeat thread now sorts the mail until every partner has left the team or gone.
- Ending the team made a passing lack of room costly: [bug 3291](../bugs/3291-a-polled-run-finds-no-room.md). Its first limit was 2 s, which made `timeout=2` raise `Timeout` or `StoreFull` by chance.

## Costs

- After a failed run, or two calls at once, a program must make a new team and plans, and agree on a step. Before, it could go on, though not safely.
- A waiting rank hears of an end up to 0.1 s late. In a chain of 100 ranks, all 99 had `PeerGone` 0.42 s after the last closed.
- A root other than rank 0 gets its tiles' handles by one more hop.
- A repeat may overrun its timeout by one copy.
- While the heartbeat sorts a worker's mail, each sender has its own allowance there, as during any `recv` that chooses.
- The teams' messages have changed, so all ranks need the same version. Nothing stored has.
- Speed was compared only on a busy machine, with a load of 38 on 32 cores. Six ranks' small transposes took a median of 202 to 516 µs before, and 204 to 945 after. With parts of 720 KB it was 4.3 to 9.4 ms, and 4.7 to 14.2. The best figures are alike, and the spread can't rule out a cost.

## Checks

`tests/arrays/test_repeated_calls.py` passed 30 seeds with Python's ranks and 30 with C and Fortran among them. On cf8c3f30 both seeds that were tried left a rank waiting for good. `TEAM_SEEDS` sets how many it runs.

The audit's `spill-full` held in two runs of two, where it used to fail and not end. It does not hold if the judge allows no `Refused` in a run: in the first record one rank raised `StoreFull`, and its three fellows `Refused`, as these rules demand. So that clause stays. It now requires the refusal to name the rank whose put failed, and allows it in that step or the next.

| lead | result |
| --- | --- |
| A signal just as a run ends | Real, and for a `put_global` that ends in a refusal too. Fixed with bug 3055. |
| A run in place that times out | Real: repeated with another `out`, it failed its test on cf8c3f30, since it read its own part from the overwritten tile. It now writes nothing until all have been heard, and keeps its copy of that part. |
| A failure to pass `PeerGone` on was ignored | Not reproduced by itself. That code is gone, and news can't fail to be sent. |
| `gather` of two runs is refused on only some ranks | Real. It now ends the team. |
| C and Fortran on several ranks | Nothing found in 30 seeds. |

## What nothing but `step=` can see

- A signal that lands after the return, which the program takes for an interrupted call.
- A program that skips a step after a `Timeout`, when its next tile has the same bytes, or when the first was interrupted before it had become an array.
- A spare team, if the others give up their first call before that rank has begun its own: see [a team's identity](../superseded/team-identity.md).

## The corners

These are too fine for the manual.

- A read asks each host once, for up to 32 MiB or 1,024 parts at a time. Each part is checked as it enters this host's store, and is copied from there straight to its place in your array.
- A team's messages are its own: no `recv` or later team sees them. A part that arrives after its team has ended or been dropped is let go within a heartbeat.
  If only its plan was dropped, or its sender has left a team that this rank never used, it is let go when that worker next looks for a message, in a `recv` or any team's call.
- A lazy tile, such as Dask's, is read first. It is refused if it then has a mask that hides anything.
- Ranks' fill values must agree. `put_global` compares those of the root and of the ranks that have tiles. In every language, a call is refused while another thread or task is in a call of the same team or of one of its plans.
  Another rank may have made both calls, so the team ends once the first has returned.
- When a team ends, its ranks still finish the calls that the failing rank had finished. One that waits in a later call raises within 0.1 s of the news. A team of one rank never ends.
- A team is known by its workers in their order, its name, and how many such teams each rank had made before it. An empty name is the same as none, and `moorings.mpi` is the name of the team that connecting under MPI gives.
  A team counts as used once a call has been entered, even one that times out or has wrong arguments. The 5 s for which a later team waits for that are counted over all the tries of its first call.
- A plan's slices are Python's, except that a negative lower bound with an upper bound of 0 or more is refused. With a negative step, the lower bound is the stop. An index of a handle or a global array follows NumPy, where `-1:5` is empty.
- If a try was stopped in the middle of a long copy, its repeat sees that copy through, even past its timeout. With asyncio, that holds up the event loop.
- A run whose `out` overlaps its tile writes nothing until all its parts have been sent. If it is stopped after that, repeat it with the arrays as it left them. With `stat`, Fortran keeps a copy of a separate `out` during a run.
