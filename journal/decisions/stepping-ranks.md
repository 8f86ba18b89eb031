---
topic: The exchange, and scale
summary: "Why the slowest of ranks that step together wait for the scheduler's tick, and why a bound rank yields at the end of a call."
---

# The tail of ranks that step together

## The problem

On a real host every core has a rank, and all exchange at one instant. `bound` had hidden how badly that goes, since its ranks kept one neighbour, whose host became their backup.
It now draws each step's consumers from twelve random patterns, and in every other step only a quarter of the ranks give. This page is about its p99. The median is a matter of CPU: see
[lending](lending-short-values.md), [standing connections](standing-connections.md) and [the ranks' own bytes](ranks-that-move-their-own-bytes.md).

Unless it says otherwise, a figure is of 32 ranks on four hosts, on 32 AMD cores that ran nothing else, under Linux 6.18 with 250 ticks a second. Variants took turns within each run, by switches in one build, and steps computed for 20 ms.

## Where the time went

This is ac44cf98, in the quietest of three runs of `moorings bench bound --duration 3`. The others had p99s of 12.5 and 16.2 ms, and their sockets 9.4 and 11.4.

| ms into the median step | all ranks give: half, 90%, last | a quarter give |
| --- | --- | --- |
| the put has returned | 4.1, 6.0, 8.8 | 2.1, 3.1, 3.6 |
| the consumer has the handle | 5.6, 8.0, 9.6 | 2.7, 3.7, 4.0 |
| it has fetched | 6.2, 9.3, 10.8 | 3.3, 4.3, 5.0 |
| it has checked | 6.5, 9.5, 11.0 | 3.4, 4.5, 5.1 |
| **the limit:** the same on the ranks' own sockets | 4.4, 4.9, 5.2 | 1.8, 2.2, 2.4 |

The p50 and p99 were 6.1 and 12.1 ms, for the sockets' 4.3 and 5.8. The nodes took 2.8 ms of CPU for an exchange, and a rank about 1. So up to the median the cores are full.
Sockets take 2 ms with 16 ranks and 4.3 with 32, so we think that a full step also fills the machine's memory bus, or that its cores are hyperthreads.

**The last were last because a thread of a node was ready and had no core.** A trace of the scheduler, with 16 ranks under Linux 7.3, had about two waits of over 0.8 ms in a step, and one of over 2 ms. Nearly all the long ones ended after a rank had run.
A rank that has its value goes on to compute, and to spin at its barrier. A thread that it displaced, or that wakes on its core with no credit, is not looked at again until the next tick. In about half of those waits another core of the host was idle for some of the time.
Ranks on sockets have no such tail, since each does all its sending before it computes. If ranks sleep until all have exchanged, the store's p99 falls from 12.1 to 7.7 ms. That is the most that scheduling can gain.

## What was tried

These are two quiet runs of 41393bdf. From the sixth row on, each adds one thing to the third. A third run lost 2% of its time to the machine's host, and told nothing apart but the last row.

| | p50 | p99 | ms lost in a step |
| --- | --- | --- | --- |
| sockets | 4.2, 4.2 | 6.2, 5.7 | 6.4, 5.5 |
| the store, which [asks once](../bugs/6451-a-fetch-that-overtakes-its-push-asks-two-sources.md) | 6.1, 6.1 | 13.2, 12.1 | 10.8, 10.2 |
| **no spinning, and no bytes on the loop** | 6.1, 5.9 | 11.9, 11.4 | 10.7, 9.5 |
| of those, only no bytes on the loop | 6.1, 6.0 | 11.4, 11.7 | 10.5, 9.8 |
| only no spinning | 6.2, 6.1 | 12.2, 12.1 | 11.1, 10.3 |
| a rank yields whenever it is woken | 6.1, 5.9 | 11.8, 11.5 | 10.7, 10.0 |
| ranks have short turns in a call | 6.0, 5.9 | 11.9, 11.2 | 10.9, 9.8 |
| ranks are `SCHED_BATCH`, and so displace nobody | 6.0, 5.9 | 12.5, 11.1 | 10.6, 9.8 |
| each data thread is bound to a core | 6.0, 6.0 | 11.9, 11.9 | 10.6, 9.9 |
| a thread wakes on each core every 0.4 ms, in place of a tick | 6.2, 6.0 | 12.3, 10.7 | 12.6, 10.9 |
| nodes are `SCHED_FIFO` | 6.2, 6.1 | 13.4, 12.4 | 11.9, 10.4 |
| **a rank yields after its exchange** | 6.0, 6.0 | **9.6, 8.7** | **9.5, 8.4** |
| ranks sleep until all have exchanged | 5.9, 5.7 | 7.7, 7.7 | |

We had expected most of the added ticks, and of real time. The row for real time ran first, and so paid for the stores' first pages. In a trace of it the nodes still waited behind ranks, so this kernel may not honour it. We did not find out.

### Where to yield

That yield was in the benchmark, and the library does not know which call is a rank's last. **At the end of `fetch` alone it gained half as much,** which we had not expected. We think that the drop and the unpin which follow wake the loop, often on this very core, just as the rank begins to compute.
These runs have lending and an early form of the standing connections. They lost about 4, 2 and 0.5% of their time, so the last says most.

| a rank yields after | p50 | p99 | the mean step's slowest |
| --- | --- | --- | --- |
| (sockets) | 4.5, 4.4, 4.2 | 10.2, 8.2, 7.9 | 6.7, 5.5, 5.0 |
| nothing | 5.7, 5.3, 5.0 | 14.4, 12.5, 11.4 | 10.4, 8.6, 7.6 |
| the whole exchange, in the benchmark | 5.8, 5.2, 5.0 | 14.6, 10.1, 9.0 | 9.3, 7.6, 6.6 |
| send and fetch | 5.6, 5.2, 5.0 | 12.9, 11.8, 10.5 | 9.2, 8.0, 7.3 |
| send and drop | 5.5, 5.2, 5.0 | 11.7, 11.5, 8.7 | 8.5, 8.2, 6.6 |
| send and unpin | 5.6, 5.2, 4.8 | 11.9, 11.4, 9.0 | 8.8, 7.9, 6.4 |
| all four, until nobody wants the core | 5.5, 5.2, 4.8 | 11.2, 10.1, 8.6 | 8.4, 7.3, 6.5 |
| **all four, once each** | 5.4, 5.2, 4.9 | **11.2, 10.6, 9.0** | 8.2, 7.5, 6.5 |
| the row before that, with no spinning and no bytes on the loop | 5.4, 5.3, 4.9 | 11.6, 10.1, 7.9 | 8.6, 7.5, 6.3 |

### Lost: holding the rank

The node counted its short transfers in the doorbell's page, and a rank stayed in `fetch` while any was under way, for at most 2 ms. That comes nearest to what sockets do.
In three quiet runs it took the p99 from 10.3, 10.2 and 9.2 to 8.8 each time, **but added 0.5 to 0.7 ms to the median.** A yield after the exchange gave 7.7, 8.2 and 7.1 there, and added nothing.
To sleep in the hold, to count open calls too, or to hold for 4 ms was no better. On a slow link a hold would also wait for bytes that need no core.
It is the commit "Try holding a bound rank while its node moves values, among other switches", which has every switch of this page and their script, and the next removes it.

## Chosen

A thread that is bound to one core yields once at the end of each send, fetch, drop and unpin of a value of over 32 KB (`client/session/give_way.rs`). **By itself that takes 16 to 22% off the p99,** and nothing off the median.
A yield costs one system call if nobody wants the core. Yields may take a tenth of the time. If the program has a second thread there, each would give away a whole turn, so two such turns in a row stop the yielding for 5 s ([bug 6471](../bugs/6471-a-bound-worker-gives-its-turn-to-a-busy-thread.md)).
In the trial the end of a put yielded too. It does not now, since `put_async` and a team's writer should return as soon as they have copied. Workers that are not bound do not yield either: under `counts` each yield would give up a turn to another worker.

**The other quick gain was not kept.** To neither spin nor move bytes on the loop gave up to 4% of the median before the standing connections, and nothing sure after them. A lone exchange needs both, so it would have been one more rule.

## All together

These are of a quicker machine, with 32 AMD cores and Linux 7.3. Release builds took turns, in whole runs of 200 steps of 20 ms, and none lost over 0.5% of its time. The last build has the nodes of 90fb543c and the client library of 4c07bae4.

| 1 MB, ms | p50 | p99 | the mean step's slowest | nodes' CPU for one |
| --- | --- | --- | --- | --- |
| sockets, beside the last build | 2.5, 3.1, 2.8 | 5.3, 6.3, 5.6 | 3.2, 4.0, 3.4 | |
| ac44cf98 | 4.5, 4.2, 5.0 | 10.3, 9.3, 11.1 | 6.7, 6.0, 7.5 | 2.09, 1.96, 2.32 |
| all the changes but the standing connections | 3.5, 3.7, 3.8 | 6.4, 7.5, 6.8 | 4.5, 5.0, 4.9 | 1.53, 1.63, 1.65 |
| all, before the fix of bug 6471 | 3.1, 3.4, 3.9 | 6.8, 5.9, 8.3 | 4.0, 4.2, 5.3 | 1.41, 1.49, 1.74 |
| **all** | 3.1, 3.4, 3.4 | 6.1, 7.0, 7.2 | 4.3, 4.5, 4.7 | 1.42, 1.58, 1.62 |

With 4 MB, in one run each, the p50 and p99 went from 13.5 and 27.2 ms to 9.6 and 16.2. Sockets took 14.5 and 21.5, since they copy what the store now lends.

## What stands in the way

- The p99 is about 0.7 of ac44cf98's, and the target is 0.6. In the last table that would be 6.2 ms, where the sockets' own is 5.6.
- Of the nodes' 1.6 ms of CPU there, the bytes now take about a quarter. The loop takes 0.7 ms in flat code that is cold at every step, and wake-ups of 40 µs each take much of the rest.
- A program that keeps its array and its handle while it computes has only the yields of `send` and `fetch`, and so under half of the gain.
- A thread that wakes on a computing rank's core later still waits for a tick. That is the gap to ranks that sleep: 7.1 to 8.2 ms against 6.7 to 7.2, in the three runs of the hold.
- Kernels with 1,000 ticks a second, or with the scheduler of before 6.6, should have a shorter tail and a smaller gain. None was at hand.
