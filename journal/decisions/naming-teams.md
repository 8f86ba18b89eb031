---
topic: Languages and tools
summary: "Why a rank with an unused team stops by itself. It supersedes matching by count alone."
---

# Teams: a local rule, one series of calls, and a name

## The problem

Ranks matched their teams by counting, and [doubts](../superseded/team-identity.md) tried to notice when the counts had slipped. A doubt needed one rank to be in a call when another's news came, so timing decided the outcome.
Two programs still got arrays of two steps or two fields (bugs 3418 and 4131), and in six more, ranks waited for good or were refused for good with no way on but new workers (3416, 3419, 3726, 4021, 4141 and 4143).
Each page said "no fix is possible", since each faulty program has a correct twin that makes the same calls. That is true only if the twin must be answered as it is written.

## The rules

1. A team is known by its workers, an optional name, and its count among those. **A rank goes ahead in a team only once it has entered a call in every earlier one of those.**
   It waits 5 s for another thread to do that. Then, or at once if it has let go of one unused, that team and all later ones are refused on every rank.
2. A team's own calls and all its plans' runs have one series of numbers and one tag. Each message says which call it is of, and a rank that waits checks every message that it has for the team.

The first rule needs no news to be safe. The rank with a spare is the one that stops, and it stops by what it alone knows, so no timing can join it to the wrong partners. News only spares the others their wait.
A name makes the twin exact, so the refusal always has a way on.

## Options

| option | outcome |
| --- | --- |
| Keep the doubts | Of the 60 seeded programs of teams, with their names taken out, 8aeee3aa mixed an array in 1 and left a rank waiting in 17. An earlier trial with more spares and skips mixed 75 of 381. |
| Demand a name of every team | It is exact, and breaks every program that has a team. Not built. |
| The local rule and an optional name | Chosen. It mixes none. In that earlier trial it refused 64 programs that had ended right by luck of timing, which now need names. |
| Number each plan's runs apart, as before | Of the 60 seeded programs in which ranks leave out, repeat or swap a call, 8aeee3aa left a rank waiting in 27, and gave parts of another call in 11. |
| One series | Chosen. All of those programs end, right or with `Refused`. A rank can no longer skip a plan in which it has no part, or run two plans of one team at once. |

## What the first design missed

- **A circle of waits through rank 0.** In a team's own call, rank 0 waits without having written. If rank 1 has passed that call by and waits for rank 2, which is still in it, rank 2 sees only a message with a later number.
  That is also what a sound rank sends once it has had its answer. So each message also counts the team's own calls that its sender has finished. `arrays/heading.rs` has the argument that every circle is then found.
- **A refusal at once can leave others waiting.** In seed 22 a rank keeps team 0 unused and lets go of a later one unused. All its later calls were refused at once, so none sat out the 5 s, and the rank in team 0 waited for good.
  The first mend ended team 0 at once too, and seed 10 showed that this refuses a sound team whose thread is 0.1 s late. Now a first call always waits for the earlier teams before it looks for any other end.
- **The 5 s must count over all tries,** or a rank that polls is never refused.
- **A name can be skipped altogether.** Rank 0 would keep the tiles of a team that it never makes. It now lets go of them when it hears that their sender has left that team.
- **A plan that is let go of** no longer has a tag to end. Its parts are still let go of as they come, but each leaves its heading, so that the next call finds the ranks out of step.
  If its own run was unfinished, nothing could ever follow, so the team ends. That matters in C, where a team lives as long as its worker.
- **The heading is at the end of a message.** One that is set aside still starts with its handles, and unpacking those would take them.

## A long isend

**Superseded by [a thread that keeps it moving](moving-isends.md).**

MPI moves a long message only while its sender is in MPI, so an `isend` followed by a plan's run could wait for good (bug 4081).

| option | outcome |
| --- | --- |
| Call MPI from the team's waits | They look up only every 0.1 s, and a long message needs many turns. A thread of our own would need `MPI_THREAD_MULTIPLE`. Not built. |
| Put the object in `mpi.py`, and send a handle | Fortran's `recv` and a plain `loads` would get a handle in place of the object. Not built. |
| Let a ticket keep its payload as a value | Chosen. Every language's load fetches it, and the ticket holds it like any other handle. |

The limit is 3,000 bytes, since Open MPI's shared memory sends only 4 KiB eagerly. If the put fails, the body goes in the message as it used to. Otherwise an object that is larger than the store could no longer be sent at all.
So the old wait is left in two corners: a store with no room, and a ticket of hundreds of handles.

## Cost

Two ranks on two nodes of one busy machine, in quick builds, four runs of each in turn. Each figure is a run's median in µs.

| call | the commit before | with these rules | 8aeee3aa, in a full build |
| --- | --- | --- | --- |
| `plan` | 242 to 319 | 253 to 331 | 93 to 122 |
| `put_global` of 800 bytes a rank | 446 to 630 | 446 to 584 | 264 to 374 |
| a run of 800 bytes a rank | 158 to 228 | 165 to 181 | 54 to 85 |
| a run of 256 KiB a rank | 874 to 1,104 | 880 to 924 | 719 to 1,204 |

The rules cost nothing that this can show, since only a call that has waited 0.1 s looks at every message. The first comparison was with 8aeee3aa alone, and seemed to show a threefold cost.
That gap is there without this change. 8aeee3aa has direct delivery and was built otherwise, and which of those explains it was not measured.

## Checks

`tests/arrays/test_teams_out_of_step.py` plays programs of two or three ranks with spares, skips, late threads, calls that are given up, repeated plans and names, and programs of four ranks with sparse plans and calls out of order.
It demands that no result is mixed, that no call with a long timeout reaches it, that every step without a slip is right if the teams have names, and that no part is left in a store.
It passed 520 programs of each kind, and its usual 60 ten times in ten on four loaded cores. The released guide's ensemble, which gives no names, ended right five times in five.

The seeded test under faults is unchanged, and passed ten seeds with Python's ranks and ten with C and Fortran among them, five at a time on four cores. [Its two old failures](../runs/rare-failures.md#two-failures-of-the-teams-seeded-test) did not recur, and are still unexplained.
Reading its ranks shows one way in which one could exit early: the timer of an order's last call stays armed, and its handler also raises inside the next `Team()`, where nothing catches it. That would print a traceback, and the exit was silent, so it is only a guess.
