---
topic: Moving and keeping bytes
summary: "What made four nodes fast, what did not help sixty, and where a handoff's microseconds go."
---

# A node's loop, with nothing held back

## The problem

On 4 nodes the p99 of a 1 MB exchange was 8 to 18 times the floor's, while a third of the cores or more were idle. One thread did everything, and it was full.
On 60 nodes the figure leaned on [slack](../superseded/slack.md), which made the p99 of all other handoffs 107 ms. Slack had to go.

## What was built

| design | commit | kept |
| --- | --- | --- |
| Send a peer's bookkeeping once it fills a message. On few hosts a window gathered thousands of changes, and every message waited while they were made or applied. | a239efe | yes |
| Move every transfer off the loop, so that no message waits behind a megabyte. | c516e46 | yes |
| Wake workers from another thread. At 50,000 messages a second, waking was half of the loop's time. | b5264de | yes |
| Naps: a crowded node ignores messages for 430 µs at a time, and so wakes less often. | 9f68fd2, removed in 97fc5f1 | no |
| Divide the protocol's state between threads. | not built | |

The last was left because the loop stopped being the limit: on 4 nodes the busiest now spreads 1.7 cores over its threads, and the machine fills first.
It would also have split the order of a worker's sends and drops, on which the listing rules rest.

## The figures

9fdc5f9 in turn with 84e6679 and the baseline, on a 32-core AMD machine that ran nothing else. Three runs of 15 s, each p99 of 600 exchanges (300 in `ensemble`), in ms.
The host took 1 to 10% of the CPU during most of the second round of `counts`. [Every run](../../bench/results/one-machine/o-loads.txt).

| `counts` | exchange, p99 | floor's p99 | any handoff, p99 | cores, nodes and workers |
| --- | --- | --- | --- | --- |
| **4 nodes** | 7.1, 51, 9.1 | 3.3, 12.5, 3.5 | 1.9, 22, 2.4 | 22.5, 20.9, 22.8 |
| 84e6679 | 26, 53, 44 | 3.2, 4.0, 3.3 | 21, 23, 23 | 13.6, 15.5, 14.0 |
| the same without slack | 50, 68, 63 | 3.3, 4.1, 3.5 | 16, 19, 17 | 18.5, 19.5, 18.9 |
| **8 nodes** | 13, 7.6, 9.5 | 5.9, 3.7, 3.8 | 4.1, 2.1, 2.3 | 24.4, 24.5, 24.9 |
| 84e6679 without slack | 23, 9.5, 8.2 | 5.9, 3.3, 3.1 | 6.4, 2.8, 2.7 | 22.9, 22.5, 22.2 |
| 8 nodes at 300,000 a second | 41, 24, 24 | 21, 13, 13 | 10, 6.6, 6.0 | 26.2, 26.8, 27.0 |
| **60 nodes** | 48, 49, 47 | 13, 16, 12 | 19, 21, 18 | 28.9, 29.0, 28.6 |
| the same, aimed | 72, 273, 86 | 6.0, 18, 7.8 | 32, 119, 41 | 28.0, 26.4, 27.9 |
| 84e6679 | 6.5, 30, 6.0 | 4.1, 12, 4.1 | 107, 112, 107 | 22.3, 23.2, 21.9 |
| the same without slack | 36, 117, 26 | 11, 27, 12 | 13, 36, 11 | 28.1, 27.9, 28.5 |
| the baseline | 26, 72, 30 | 7.3, 21, 9.0 | 7.6, 22, 9.0 | 27.6, 27.4, 28.0 |

| `ensemble` | thousand handoffs a second | exchange, p99 | floor's p99 | any handoff, p99 |
| --- | --- | --- | --- | --- |
| **4 nodes** | 200, 200, 200 | 50, 99, 30 | 15, 41, 11 | 20, 28, 12 |
| 84e6679 | 92, 164, 206 | 57,213, 2,620, 1,793 | 845, 4,889, 738 | 16,601, 1,071, 786 |
| **60 nodes** | 200, 200, 200 | 302, 216, 67 | 94, 78, 28 | 61, 48, 19 |
| 84e6679 | 104, 132, 120 | 1,955, 2,354, 1,852 | over 5,000 | 656, 820, 753 |
| the same without slack | 97, 121, 130 | 1,850, 1,799, 2,231 | over 4,000 | 592, 714, 948 |
| the baseline | 121, 147, 155 | 1,575, 1,936, 2,419 | over 2,000 | 682, 1,028, 1,000 |

**On few nodes the work paid, and ordinary Python now holds the full load. On 60 nodes of one machine it did not win slack's gain back.** There the exchange is seven times as slow as it was with slack, and slower in two runs of three than it was
without. The aimed runs were timed while their groups were still [being opened](aimed-puts.md#opening-the-groups).

## Where a handoff's microseconds go

CPU at 200,000 a second on 60 nodes, so everything else that the load does is shared out too. The split is from 5 s of `perf` over the whole machine.

| µs | plain sockets | 84e6679 without slack | now |
| --- | --- | --- | --- |
| **the two workers** | 74 | 74 | 76 |
| Python, and the C library | | | 46 |
| our extension | | | 13 |
| the kernel: sleeping, waking, and ringing the node | | | 17 |
| **the two nodes** | none | 67 | 70 |
| the loop's own code, TLS included | | | 27 |
| its system calls: a packet, and two sleeps | | | 31 |
| the thread that wakes workers | | | 7 |
| transfers of values | | | 5 |

Plain sockets are `bench/plain_handoffs.py`: the same number of Python processes, each message one datagram straight to its receiver, and no store at all. Their p99 was 1 ms.

So **our workers cost what any process costs that wakes for each message**, and half of the machine is gone before Moorings does anything. A node's work for a handoff is
[under 4 µs when its caches are warm](handoff-cpu.md). With 1,060 processes taking turns on 32 cores they never are. On 4 nodes it is 33 µs.
Two thirds of the old CPU would leave the nodes 20 µs for two wake-ups and a packet, and the kernel alone takes 31.

## A second attempt on 60 nodes

At 29 cores of 32, each of an exchange's dozen wake-ups waits about a millisecond for a core. We tried to get out of that queue, with switches in a build that was not kept. One run of 10 s each, in this order:

| | exchange, p50 | p99 | floor's p99 | nodes' cores |
| --- | --- | --- | --- | --- |
| as it is | 15.5, 12.0 | 42, 28 | 12.8, 7.4 | 14.5, 14.5 |
| workers never spin | 12.0 | 28 | 7.6 | 14.5 |
| transfers back on the loop (a239efe) | 12.9 | 36 | 8.2 | 14.3 |
| one thread for short transfers, and none for waking | 12.1 | 31 | 7.5 | 14.0 |
| naps | 13.7 | 30 | 12.3 | 14.1 |
| naps even during a put or a fetch | 14.4 | 30 | 13.5 | 13.8 |
| the scheduler's ordinary turns | 12.9 | 27 | 7.4 | 14.4 |
| a loop that preempts nobody (`SCHED_BATCH`) | 12.4 | 33 | 7.7 | 14.1 |
| the same for all its threads | 11.9 | 27 | 10.1 | 14.2 |
| as it is | 13.3 | 36 | 9.9 | 14.5 |
| constant naps, no spinning, and the fewest threads | 12.6 | 23 | 10.7 | 13.2 |
| the same with `SCHED_BATCH` in place of naps | 12.0 | 35 | 8.0 | 13.8 |

**Nothing moved the median.** All of them together save 1.3 cores, and give up the threads that made 4 nodes fast. None is kept.

**Wrong guesses.** We had blamed the extra threads for the slower tail, and taking them away changed nothing. We had expected a millisecond of batching to be worth several cores. But a pair of hosts has a message every 18 ms, and a worker every 5,
so a millisecond shares no packet and no worker's wake-up. Slack saved six cores because it waited a hundred times as long.

This is a cost of putting 60 hosts' work on one machine. On [60 machines](../runs/separate-machines.md#the-second-round) a node takes 0.22 of a core, and in one run the exchange's p99 was no worse than with slack.

Naps on few nodes, in runs of 10 s: a p50 and p99 of 7.0 and 13 ms on four, against 5.9 and 14 without, for the same CPU. The one run on eight had 7% of its time stolen, and shows nothing.

## What is left to try

A worker could write to the receiver's node itself, and the kernel could wake the receiver. That would remove two of the three wake-ups. But the nodes would no longer see each handoff in order, so it is another protocol.
