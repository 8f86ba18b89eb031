---
topic: Knowing that it works
summary: "One id for two nodes, and three joins that the simulator's judge misread."
---

# Nine seeds that failed, and three joins that go unread

**The problem.** Nine of 11,500 seeds were known to fail in the simulator, and nobody had written down which. A failure that is left in place hides the next one.

**Finding them again.** Any change shifts every seed, so we kept the simulator of `8aeee3aa`. The usual modes pass, so we took those with several voters, in which [earlier seeds had failed](../decisions/narrower-excuses.md#what-else-failed).
Each ran from 100,000, with `--voters --actions 1000`:

| other options | seeds | failed |
| --- | ---: | --- |
| `--recoveries --ambush` | 5,000 | 100707, 100732, 100838, 101562, 101778, 104661 |
| `--recoveries --ambush --laggards --losses` | 2,500 | 101800, 102190 |
| `--ambush --laggards` | 2,000 | 100786 |
| `--recoveries` | 2,000 | none |

That is nine of 11,500 too. We guessed the modes and the counts, so they may not be the very same nine.

## The system: one id for two nodes

In **100732, 100838, 101562 and 104661** a node recovers with a loss of entries, joins, and dies within 11 ms, before anyone has heard of it.
The operator recovers again on another node, from the same table. That skips the same 65,536 ids, so the next joiner gets the dead one's, and the views' numbers repeat too.
This is [bug 3876](../bugs/3876-two-recoveries-give-out-one-id.md). In all four the second recovery was first refused for the silence of the node that had made the first, so it can know that there may have been one.
It now skips further in just that case.

## The judge

All three causes are a join that is in the log, and that the joiner has not read.

| seeds | what happens | the judge said | it now |
| --- | --- | --- | --- |
| 100707, 101778, 101800, 102190 | Every voter dies 0.1 to 7 ms after a join. No process that is left has read it, the joiner included, and all the other members are dead. | `recover` gives up a cluster that has a survivor. | Counts a process as a survivor only if some running process has a table that names it. Such a trial has died out. |
| 100786 | A joiner is cut from the log 1 ms after its join, and answers nobody for 30 s. It reads its join 81 s late, and ends itself at once. | A minority expelled a node that could answer. | Treats it like any other node that never ran, provided that it never had a lease. Its silence must still have a cause that lasted long enough. |
| 100310 and 101731, of an earlier build | A process dies while its join is on the way. A group's new owner waits for that member until it is expelled. | A value was not freed in 15 s. | Counts that member as dead from its join on, as it does one that dies a moment later. |

In the first, the joiner has had no worker and no copy, so nothing is lost that a recovery could have kept. We could have changed the system, so that `recover` goes on with nobody left.
But it would recover an empty cluster, and hide from the operator that every value is gone.

With only the judge's changes applied to `8aeee3aa`, its five seeds pass, and 100732 still fails, as it should.

## Tests

A seed plays its scene only in the code of its day, so `testing/sim/src/trial/joins.rs` has a script for each of the three. Each tries 31 moments of a join, and demands that the rare case is among them.
Before the changes each failed as its seeds had, with the same broken promise. The first also demands a recovery whenever the joiner has read its join.

Our first script for the survivor never reached the case. A joiner that already follows the log is sent its join at once, and a packet that is on its way outlives its sender. The script now cuts the joiner off first.

## What is left

Seed 100402 of `--aimed --tight --actions 1500` also fails on `8aeee3aa`. [Its cause](../superseded/deputies.md#a-second-deputy) was in the judge of room, which [has been mended](checking-overdrafts-and-moves.md).
