---
topic: The exchange, and scale
summary: "A rank that writes and reads its own sockets took off 30%, but the node's threads gained nearly all of that on the same connections."
---

# Ranks that move their own bytes

**It was not kept.** With all its parts, the prototype took 30% off the median exchange of ranks that step together. But a control in which the node's threads use the same bare connections took off 24 to 28%.
So the rank itself gains 3 to 7% of the median, and nothing sure of the p99. A new path must gain 15% by itself.

The code is in "Try ranks that move their own bytes", and "Remove the ranks that move their own bytes" takes it out again.

## The problem

In `moorings bench bound`, every core has a rank. Each puts 1 MB, sends the handle to a consumer that changes, and fetches. That took twice as long as the same two transfers on the ranks' own sockets, and a timeline had shown hops between threads to be 60% of the chain.
A rank's core is idle while it waits. The idea was to lend the rank a connection, so that it does the work of the node's data threads, and no such thread has to be woken.

## What was built

The protocol and admission run as before. `Keep` or `Expect` gives the value room on the receiving host. That host then waits for bytes that come unasked on a standing connection, which the code calls a *line*. After 50 ms it pulls them as usual, into other room.
Every piece is checked by its keyed sum, and the nodes still decide what is saved. Each part has a switch, which can change during a run.

| switch | what it does |
| --- | --- |
| `write` | The putting rank writes each piece to the backup's host as it copies. A thread of that node reads. |
| `read` | The fetching rank is lent the room, asks the sender's host, and reads. |
| `pushn` | `send` writes the value to the consumer's host while the message passes the two loops. A thread of that node reads. |
| `push` | The same, but that node passes the room and its end of the line to the fetching rank, which reads. |
| `lend` | The writer uses `sendfile`, with no receipt. |
| `ahead` | The rank asks for its next put's room early, and copies while its node names the backup. |
| `whole`, `lowat`, `nospin` | A finished value takes one write, a reader is woken once, and ranks never spin. |
| `bynode` | **The control.** Four threads of the node write to the lines, and the ranks move nothing. |

The prototype flatters the design. Each rank keeps its own lines, so none has to be lent for a write. Lines have no handshake, their headers are not sealed, and calls block in the kernel.

## The figures

These are of `bound` with steps of 20 ms, on four hosts of four ranks, which share 16 virtual AMD cores and talk over loopback. The build has no LTO. Other work ran on the machine's other cores, so **compare only within one run,** whose ways took turns four or eight times.
"Store" is the same build with no switch on. Its base is "Let a source that has been asked keep its turn when another is listed", and in the first table the commit before that. ac44cf98 itself was not timed beside it.

Each part came first by itself, in one run.

| ms | p50 | p99 | a step's slowest, mean | nodes' CPU for one |
| --- | --- | --- | --- | --- |
| sockets | 2.07 | 6.4 | 2.7 | |
| store | 4.15 | 10.8 | 6.3 | 2.44 |
| `write` | 3.47 | 10.9 | 5.4 | 1.76 |
| `read` | 4.26 | 11.8 | 6.7 | 2.27 |
| `push` | 4.24 | 11.8 | 6.3 | 2.08 |
| `write`, `read` | 3.71 | 11.9 | 6.4 | 1.70 |
| `write`, `pushn` | 4.02 | 11.7 | 6.8 | 1.74 |
| `write`, `push` | 3.56 | 9.5 | 5.4 | 1.37 |
| and `lend`, `lowat`, `nospin` | 3.36 | 8.4 | 4.8 | 1.40 |

In a second run, with `whole`, `lowat` and `nospin`, `write` gained 11% of the median, `push` 14%, and both 27%. In a third, `ahead` alone gained 2% and `nospin` alone nothing.
That third was the design's best run. All its parts gave a median of 2.54 ms and a p99 of 6.7, against the store's 3.84 and 8.9, and the sockets' 1.83 and 2.7.

That looked like a win, and only then was the control written. From here on every way with lines has `whole`, `lowat` and `nospin`.

| three runs, ms | p50 | p99 | a step's slowest, mean |
| --- | --- | --- | --- |
| sockets | 2.42, 2.01, 2.02 | 6.4, 5.3, 4.8 | 3.4, 2.6, 2.7 |
| store | 5.26, 4.25, 4.05 | 13.1, 14.8, 10.0 | 7.9, 7.2, 5.9 |
| the rank writes both transfers | 4.38, 3.35, 3.14 | 9.5, 9.4, 9.1 | 5.8, 4.8, 4.8 |
| the node does | 4.34, 3.38, 3.19 | 11.8, 8.5, 8.7 | 6.3, 5.2, 4.8 |
| the rank, with `lend` | 3.49, 2.75, 2.84 | 7.9, 7.2, 7.4 | 5.1, 3.9, 4.1 |
| the node, with `lend` | 3.91, 3.04, 2.97 | 11.0, 8.5, 7.7 | 5.8, 4.5, 4.5 |

Then each side had all that helps it: `lend` and `ahead`, and for the rank the reading of its fetch.

| three runs, ms | p50 | p99 | a step's slowest, mean | nodes' CPU for one |
| --- | --- | --- | --- | --- |
| sockets | 1.95, 1.99, 1.93 | 4.9, 5.5, 3.9 | 2.4, 2.3, 2.1 | |
| store | 3.87, 3.81, 3.85 | 10.4, 10.9, 9.1 | 5.8, 5.7, 5.3 | 2.22, 2.15, 2.09 |
| the node | 2.88, 2.74, 2.93 | 8.0, 8.4, 8.3 | 5.0, 4.6, 5.0 | 1.62, 1.51, 1.67 |
| the rank | 2.72, 2.66, 2.73 | 7.4, 8.6, 7.8 | 4.1, 4.1, 4.4 | 1.13, 1.12, 1.12 |

The best that can be said for the rank is that a step's slowest is 10 to 17% sooner there. Against the control without `ahead`, in the same runs, that was 0 to 13%. The CPU that the nodes save is spent by the ranks.

Other loads agree. These have `lend`, and the rank reads its fetch.

| p50 (p99), ms | store | the node | the rank |
| --- | --- | --- | --- |
| 256 KiB | 2.56 (6.8), 3.17 (9.0), 3.17 (9.4) | 1.96 (7.1), 2.45 (7.2), 2.63 (9.4) | 1.90 (5.4), 2.41 (7.2), 2.41 (7.4) |
| 4 MiB | 12.7 (27) | 8.9 (20) | 9.4 (22) |
| three hosts | 3.00 (5.3), 3.86 (15.2), 4.36 (11.0) | 2.39 (6.3), 3.17 (7.0), 3.36 (8.9) | 2.32 (3.7), 2.97 (7.9), 3.17 (7.1) |
| one rank on each host | 2.11 (5.2) | 2.61 (7.3) | 2.28 (3.8) |

The rank's p99 is often the lower, by up to a half, but in three of these eight it is not. With spare cores both medians are worse than the store's, probably because that spins and follows the copy piece by piece.

## Why the rank adds so little

This is one run with `lend`, of the steps in which all ranks exchange.

| mean ms | store | the node writes | the rank writes | and reads |
| --- | --- | --- | --- | --- |
| the rank gets its room | 0.65 | 0.40 | 0.46 | 0.43 |
| it copies and sums, and perhaps writes | 0.58 | 0.56 | 0.92 | 0.90 |
| the backup's loop has the copy | 1.41 | 0.77 | 0.40 | 0.34 |
| the owner's loop hears, and then the rank | 0.54 | 0.30 | 0.31 | 0.27 |
| the message passes both loops | 0.77 | 0.39 | 0.37 | 0.35 |
| the consumer begins to fetch | 0.76 | 0.43 | 0.51 | 0.46 |
| the fetch | 0.41 | 0.26 | 0.26 | 0.35 |
| **in all** | **5.11** | **3.11** | **3.23** | **3.10** |

- **The lines shorten every leg, even those that move no bytes.** The loops have less to do, and the cores are less busy.
- **The rank only moves time from one row to another.** The copy and the first transfer take 1.33 ms when the node writes, and 1.32 when the rank does.
- **A full step is short of CPU.** The node's threads need the core of a rank that waits. With `write`, `push` and `lend`, a profile gave an exchange about 2.5 ms of CPU before any Python. `sendfile` took 0.42, the reads 0.35, the ranks' mapping and page faults 0.35, copying, summing and checking 0.36, and the worker's library 0.20. The loop took 0.75, with no bytes to move.
- **Five visits to a loop remain,** for room, the copy, `Kept`, and the message twice. Other trials found that the p99 is a node's thread waiting for the next tick behind a rank that computes. To take the last two visits away is [direct delivery](removing-direct-delivery.md), which lost data.

In the steps where a quarter exchange, cores are not short, and the rank gains more: 3.20 ms for the store, 3.01 for the node, 2.60 if the rank writes, and 2.38 if it reads too. In another run the first three were 3.73, 3.18 and 2.81.

**Wrong guesses.** We took the first 30% for the rank's, when it came from dropping the request, the race between sources and the work on the loop.
We expected the single write and the single wake-up to matter. In one run of the control they did nothing for the median: 4.75 ms for the store, 3.82 with bare lines, 3.63 with `nospin`, 3.72 with `whole` and 3.84 with `lowat`.
And `read` was meant to save two hops, but its request has to wait for the message, where a push does not.

## What safety would need

None of this was built. The prototype was never run under faults, over a real network, or from asyncio, C or Fortran.

- **Keys.** The node would dial, and give the rank a descriptor with keys for that line alone. The receiver must take a value only from the line that `Keep` or `Expect` names, or a faulty worker could fill another's room.
- **A rank that is paused or killed in mid-transfer.** Half a frame spoils the line, so each pause costs a handshake. The receiver needs a short patience, and then a pull. Room that a reading rank was lent can't be used again until that rank lets go, so the pull needs a second room, and the first a fence.
- **A consumer that fetches late, or never.** Its node must take the line and the room back by one atomic exchange, as on the shelf. Other workers that want the value must not wait for that rank.
- **A `send` that never blocks.** A slow link takes only part of a value, so the node must be able to finish a write that the rank began. The same goes for signals, deadlines and asyncio's other tasks.
- **Bounds.** To ask for a line in each call costs the hop that was to be saved. So ranks keep theirs, and a host needs up to one for each of its ranks and each peer. Those need a limit, and closing after a fork, an expulsion or a change of path.
- **Lent pages.** A dead rank takes no receipt, so its pages could be reused while a socket still has them.
- **What the transport learns from its pulls.** Slow peers, detours and reversed dials would not see these transfers.
- **The simulator** would need a rank that stops at any byte, in each of these states.

It is worth another look on hosts with so many ranks that eight data threads are the limit, or if the loops' share of the CPU falls a long way.
