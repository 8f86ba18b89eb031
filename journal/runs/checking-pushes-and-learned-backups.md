---
topic: Streams and teams
summary: "Slow links, full and expelled receivers, and two bugs in short turns."
---

# Checking pushes, transfers on the loop and learned backups

A model that wrote none of the code tried [fewer hops](../decisions/fewer-hops.md) and [learned backups](../decisions/learned-backups.md) on real nodes, on five cores of a busy machine.
It found no wrong byte, leak or blocked loop. Both bugs are in the short turns, and both are fixed: [5591](../bugs/5591-a-put-undoes-a-renice.md) and [5592](../bugs/5592-a-filter-kills-for-short-turns.md).

## What held

Each was run once, on six hosts unless it says otherwise. [A recorded load](promises-after-pushes.md) tried them under faults.

| scene | what happened |
| --- | --- |
| Every link at 200 Mbit/s, in network namespaces | Four values of 200 KB were all pushed, and none of four of 1 MB. So the rule of 8 ms works. On fast links all of 1 MB were, and two of four of 4 MiB. |
| The owner is paused, or cut from the consumer, while a 1 MB value is on its way over 40 Mbit/s | The fetch was exact, within 0.25 s. |
| A learned consumer's link falls to 40 Mbit/s | One put took 213 ms. The next 59 went elsewhere, and took 2 to 6 ms. Nor was that host guessed at in the seconds after its link was restored. |
| A detour between a producer and its steady consumer | Forty fetches were exact. |
| A store of 8 MB has 13 pushed copies, and a worker there wants 7 MB | It had its room within 80 ms, and all 16 values were then fetched exactly. That held with and without `--encrypt-values` and spilling. |
| A receiver with pushed copies is expelled | Nothing stayed pinned while it was paused. Its room was used again, and each of its fetches raised `Expelled`. |
| It is killed, or forks | All was freed. The child's fetch raised `BadHandle`, and the parent's were exact. |
| All keepers of pushed values are killed | The receiver read them exactly from its own host. |
| On 16 hosts in four racks, a node with `--poll` has a steady consumer on each other host | It ended with eight backups, and none in its own rack. Each of those kept every later value that it fetched. |
| A producer keeps 50 values of 1 MB that one host of 64 MB fetches | Eight went there by guesses. After that, one in four did. |

The last row shows that a learned host also takes its turn as an ordinary backup. So the bound of a quarter of a store is on guesses alone, and a learned pair shares values even after the program has stopped fetching.

A producer that sent to two hosts in turn, with random sizes from 4 KB to 4 MiB, was never learned, since short and long values are two series. The fine print now says so.

## The documents

Only the fine print said that learned backups change the odds of loss, and it gave no figure. [The manual](../../docs/operations/failures.md#when-two-hosts-die-at-once) now has them, and the promises and the limits point there.

## The tests

Neither author changed an existing fault test. The simulator's sends now also push, with no new excuse. The new tests of pushes and of learning passed ten times in ten on the busy machine.

## Not tried

Many hosts feeding one, kernels before 6.12, and any speed.
