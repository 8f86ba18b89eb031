---
topic: The exchange, and scale
summary: "A node costs what it did at 8aeee3aa, and both builds collapse alike on too few cores. Streams add work on every host."
---

# Has a node become dearer?

An earlier build lost a tenth of 1,024 hosts with a worst wait of 0.18 s, and [this one collapsed three times](../decisions/threads-of-a-node.md#what-the-large-runs-showed) on a machine whose cores were partly withheld.
So we compared 8aeee3aa (*old*) with 58809d91 (*new*), on up to 200 real nodes and 1,024 simulated ones.

**We found no cost that explains the collapse, and changed nothing in the node.** These runs can't show that 1,024 real nodes hold.

The load is that of `moorings bench scale --row failure` without its streams: each host sends the next 128 KB a second. Neither build had LTO, and both ran on six cores that compilers and tests also used.
So trust the counts more than the times. *Side by side* means that both clusters ran at once on the same cores, each in a scheduling group of its own, so that they met the same noise.

## Real nodes

Each cell has old / new, for one node and one second. CPU and wake-ups are from every thread's `schedstat`, and system calls from `perf stat` on a dozen nodes.

| hosts | state | CPU, ms | wake-ups | system calls | sockets |
| --- | --- | --- | --- | --- | --- |
| 50, one run each | idle | 5.4 / 4.5 | 58 / 49 | 113 / 119 | 204 / 204 |
| | loaded | 9.6 / 9.5 | 84 / 79 | 181 / 189 | 204 / 204 |
| 100, side by side | idle | 5.8 / 5.4 | 57 / 51 | 117 / 113 | 183 / 161 |
| | loaded | 9.6 / 9.0 | 99 / 85 | 185 / 175 | 185 / 163 |
| | the 10 s from a tenth's pause | 16.8 / 15.9 | 176 / 148 | 512 / 471 | 169 / 147 |
| | the 29 s after those | 12.1 / 11.1 | 140 / 112 | 263 / 227 | 169 / 148 |
| 200, four runs each | idle | 4.9 to 5.4 / 4.7 to 5.7 | 53 to 63 / 45 to 55 | 109 to 118 / 113 to 133 | 89 to 107 / 68 to 104 |
| 200, the two of each that came to rest and were timed | loaded | 9.0, 8.9 / 8.9, 10.0 | 100, 96 / 79, 102 | 192, 184 / 176, 225 | 93, 106 / 82, 109 |
| 200, one run each | the 10 s from a tenth's pause | 16.3 / 16.9 | 139 / 118 | 479 / 509 | 123 / 113 |

The other two runs of each with 200 lost their leader as the load began, on full cores. A worker takes 2.3 ms more in both builds. The worst wait in the loss was 0.87 / 0.52 s among 100. Among 200 it was 6.6 / 11.1 s, since the cores were full and both lost their leader.

## The simulator

The ring of `many_hosts.rs`, with each value dropped once it is fetched, and with counters added for the occasion. Frames and CPU are for one host and one second of the steady load.

| hosts | frames from peers | of which probes | views in the loss | the simulator's CPU, ms |
| --- | --- | --- | --- | --- |
| 50 | 20.7 / 22.6 | 7.0 / 8.8 | 10 / 10 | 0.24 / 0.21 |
| 200 | 20.1 / 22.0 | 7.1 / 8.8 | 12 / 14 | 0.65 / 0.55 |
| 1,024 | 19.4 / 21.6 | 7.1 / 9.1 | 6 / 6 | 2.8 / 1.6 |

No count grows with the hosts. The CPU does, in both builds, but it includes the simulator's own checks, and we did not profile it. The two runs of 1,024 met different noise, so they show no gain.

Learned backups are the only difference. They add one group for each sender (3,988 in place of 3,072), and two probes a second for its keeper. All those groups open in two views, between 4 and 10 s into the load, at each size.
They save a pull for each value. Deputies, moves and reports of room send nothing to speak of under this load.

## Too few cores

Two clusters of 100, side by side, were confined to two busy cores as their load began. These are three runs, of 16 s each.

| | old | new |
| --- | --- | --- |
| times that a node lost the leader, in all | 779, 551, 717 | 769, 900, 740 |
| worst wait, s | 33, 18, 36 | 29, 22, ended before it had reported |
| the leader's CPU in the last 6 s, ms a second | 5.7, 5.9, 5.5 | 3.5, 4.9, 3.5 |
| and at rest | 45, 46, 46 | 37, 35, 38 |

Both collapse, and in the same way. The start of the load is the weak moment. First connections and first touches of pages come together, and puts that are 20 ms late start trials of speed, which add bytes and pings.
In one such start of the old build, 200 nodes held 207 trials.

**The leader now has one thread where it had two.** That [gained a quarter for a queue](../decisions/the-queues-rate.md), and its work has fallen: among 200 it takes 56 ms a second, and took 41 and 33.
But its busiest thread needs 1.4 to 1.6 times the share, and on full cores it gets about a third less in all. So it should starve somewhat sooner. These runs are too few to show that in the waits.
One other run points the same way. When both builds started 100 nodes at once on very busy cores, the old took 43 s, and the new had not finished after 120. In turn they started alike: 6.4, 8.1 and 7.2 s, against 9.0, 7.2 and 6.4.

A leader with a high priority was never lost in its one run, but 200 nodes that had under two cores between them still waited for up to 35 s.

## Streams cost every host

The row `failure` now also has 32 streams, of one item a second each. Every node applies [five operations for each item](../decisions/streams.md), whether or not it has a part in the stream. One run each, of the new build:

| hosts | a node's CPU without and with them, ms a second | of which its log's thread | the leader's |
| --- | --- | --- | --- |
| 100 | 9.0, 17.7 | 1.0, 5.6 | 37, 152 |
| 200 | 8.9, 14.7 | 1.0, 3.3 | 56, 145 |

So that row is a heavier load than the old build's, and the two must not be compared as they stand. It is not the whole cause, since 1,024 also collapsed with no stream.

## Wrong guesses

- That the first seconds of a load had become dearer. The first pair of runs had 456 system calls a second against 215. The next pair, of 200, had 224 against 367: it went by who else had the cores.
- That learned backups would make many views among 1,024.
- That 4.3 cores for 512 nodes and 19 to 24 for 1,024 showed a growth. The first is 9 ms a second for each loaded node, as here. The second includes the workers and the withheld cores.

## What to try next

- Give a large cluster's leader its second thread again, or less to do for each member.
- Hold no trial for a put that had to make its connection, or while the node itself is waiting for a core.
- Let a node that has no part in a stream take its entries seldom, in larger batches.
