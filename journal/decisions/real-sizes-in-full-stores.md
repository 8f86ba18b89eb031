---
topic: The exchange, and scale
summary: "Moves that begin when a put waits, and huge pages that are made in runs."
---

# Real sizes in full stores

[Full stores](full-stores.md) still had huge puts that waited over a second for room, fresh pages that took a quarter of the CPU, and a rare stall of 0.9 s.
**Waits for room on a put's own host fell to a sixth in tight stores. A value of 1 GB still takes 0.5 s, where the target was 0.3, and in tight stores it can still wait seconds for a backup.**

Nearly every figure is from five cores of a busy virtual machine, with four to eight nodes and no LTO. Runs of one build took 2.1 to 3.2 CPU seconds for a GiB, as other work came and went.
So trust the waits for room and the counts, which come from traces of every request, more than the CPU. `full` was not run at its full size on 32 cores.

## Where the time goes

`moorings bench full --nodes 4 --duration 24 --exchanges 80`, one run of each with one seed. *Before* is 7cc7b854. *After* also has that day's work on short values, so the 1 MB rows are not this page's gain.

| ms: p50, p90, last | before | after |
| --- | --- | --- |
| **1 to 2 GB, three of them** | 534, 909, 1,002 | 534, 582, 594 |
| the put, with any wait for room | 302, 404, 430 | 295, 388, 411 |
| the fetch | 158, 331, 374 | 155, 160, 162 |
| the consumer's check, on one thread | 113, 181, 198 | 96, 165, 182 |
| **1 to 256 MB** | 17, 96, 392 | 17, 96, 228 |
| the put | 9, 54, 245 | 9, 49, 163 |
| the fetch | 3, 27, 103 | 1, 29, 92 |
| **1 MB** | 3.8, 9.7, 113 | 3.7, 8.3, 37 |
| the put | 2.2, 5.8, 94 | 2.1, 4.9, 25 |
| the send and the fetch, added | 1.0, 2.6, 52 | 0.9, 2.3, 34 |
| **CPU seconds for a GiB;** the limit is 1.1 | 1.93 | 1.72 |
| cores in use, of five: nodes and workers | 0.9 and 0.4 | 0.7 and 0.3 |

The cores are mostly idle, and all are busy while a huge value moves. In traces, the last 1 MB exchanges were those beside a huge one, and every leg of them was slow. So they wait for a core.
A warm 1 GB, put and fetched on two hosts, took 0.24 s on these cores and 0.11 to 0.19 on sixteen, before its check.

One profile of the start, with six nodes, at 2.43 s for a GiB:

| | s for a GiB |
| --- | --- |
| clearing fresh pages, 0.79 GiB of them | 0.36 |
| the worker's copy, the sums and the check | 0.33 |
| copies out of sockets | 0.18 |
| the rest of the long transfers, mostly TCP and splicing | 0.48 |
| the nodes' loops | 0.45 |
| all else, most of it in the workers | 0.63 |

## What a waiting put waited for

It waited for the program to drop something. Its host had evicted every spare copy within a millisecond, and was still short by 100 to 200 MB. Other hosts had the room, and a move of that much takes 20 to 150 ms.
But [moves began only after 1 to 1.5 s](../bugs/6433-a-put-waits-a-second-before-backups-move.md). Puts of 1 MB waited as long on a host that was full of backups, **which may be the stall of 0.9 s.**
[Puts were also held](../bugs/6431-puts-wait-for-a-group-that-nobody-asks-for.md) for up to 1 s for a group that nobody asked for, which is the other candidate. We don't have the load that showed it.

An earlier trial had made that second a tenth, and failed: waits of 0.8 s remained, and several times as much was moved. A host looks at its groups only twice a second, and a shorter rest also moves groups off hosts that are only laden for a moment.
So now the waiting put itself brings the look on, and the hurry ends when it has its room. No group leaves in a hurry that is larger than both the put and an eighth of the store. In one trace an ordinary move had copied a value of 1.9 GB that was about to be dropped.

Six nodes, in turn, with a new seed for each pair. *Tight* has stores of 1,500 MB, a value of 0.5 or 1 GB every 3 s, and no room made for it beforehand. *A busy owner* has stores of 1,000 MB that are 84% full, and one host makes a quarter of the puts.
Both builds have the runs below. *With* has both fixes, and also the design that lost, which acts only after a put has its room.

| | without | with |
| --- | --- | --- |
| tight: waits of over 0.1 s for room on the own host, s in all | 3.8, 8.0, 6.0 | 0.3, 1.8, 0.8 |
| the longest | 1.34, 1.54, 1.52 | 0.29, 1.48, 0.25 |
| times that a put was held for a group | 13, 48, 25 | 0, 0, 0 |
| bytes moved, for each that was put | 0.15, 0.23, 0.18 | 0.19, 0.14, 0.14 |
| a busy owner: such waits, s in all | 0.5, 1.0, 1.2 | 0.9, 0, 0.1 |
| times that a put was held | 14, 22, 0 | 0, 2, 2 |
| bytes moved | 0.09, 0.08, 0.08 | 0.08, 0.14, 0.08 |

The two fixes were not timed apart. The first acts on the waits, and the second on the holds. The tight load again, on the two builds of the first table:

| | before | after |
| --- | --- | --- |
| the p99 of 1 to 128 MB, ms | 465, 621, 928 | 531, 103, 241 |
| the longest 1 MB exchange | 55, 196, 84 | 180, 36, 54 |
| twelve values of 1 GB: the median, and the last | 1,760 and 5,301 | 1,163 and 5,269 |
| CPU seconds for a GiB | 2.36, 2.22, 2.28 | 2.42, 1.66, 2.28 |

## Fresh pages

In a C program on one core, in ms for a GiB of a shared file:

| | on the clock | CPU |
| --- | --- | --- |
| huge pages that the virtual machine must get from its host | 3,707 | 2,379 |
| ones that were just given back, one with each call | 602 to 753 | 148 to 230 |
| the same, eight with each call | 123 to 298 | 76 to 201 |
| `pwrite`, which gives small pages | 579 | 526 |

**Each call for huge pages first waits for the other cores.** So a pull now makes them in runs of 1, 1, 2, 4 and then 8. It also waits 100 ms for them, in place of 10, before it takes small ones.
With runs in puts too, calls that failed in a run of `full` fell from 62 to 1. A cold 1 GB, put and fetched on two hosts, took this on sixteen cores:

| ms | one with each call | runs |
| --- | --- | --- |
| idle cores | 326, and 1,005 in a first run | 222, 289 |
| beside twelve computing ranks | 399, 362 | 310, 316 |

On five cores, and at 16 and 128 MB, nothing showed. **Puts have since lost their runs,** which [broke a store's limit](../bugs/6434-an-expelled-putter-brings-in-whole-runs.md). The pulls' share of that gain was not timed alone.

**Our wrong guess was that fresh pages are dear in themselves.** On five cores a cold exchange of 1 GB took 0.11 s more CPU for each fresh GiB than a warm one, and 1.7 s more if the memory was new to the virtual machine.
This one keeps at most 16 GB of freed memory, for a minute. So most of that quarter, and probably an independent load's 1.2 to 1.8 s for 1 GB, is the price of a store that grows on such a machine.

## What lost

**Choosing room so that warm stretches stay whole.** We replayed one run's allocations under six rules of placing, and three of which pages go back. Fresh GiB for each that was put, in huge values and in the others:

| | trading warm pages for cold ones, as now | keeping them |
| --- | --- | --- |
| the shortest warm stretch that fits, as now | 0.38 + 0.30 | 0.44 + 0.20 |
| the place with the most warm pages | 0.38 + 0.29 | 0.44 + 0.20 |
| the lowest such place, at its best | 0.36 + 0.28 | 0.36 + 0.19 |
| the next such place after the last | 0.41 + 0.25 | 0.45 + 0.19 |
| the first free place | 0.42 + 0.71 | 0.42 + 0.57 |

A huge value is cold under every rule, since one live value in its way is enough. Keeping the pages saves a little, but makes the store grow, which is the dear kind of fresh.

**Several stretches for one value** were not built. They would save at most 0.7 fresh GiB at 0.11 s each, or 4% of the CPU, and nothing of a store's growth. Every user of an offset would have to change.

**Letting only one backup pull.** A backup that has refused a long put may find room while another is pulling, and then both pull. In the tight runs such needless pulls lasted 0.6, 3.0 and 1.9 s in all, and 0.2, 0.2 and 0 when one was ended.
It was added by "Hold no put for a group that is not coming, and pull a long one once", and removed by "Let a backup that finds room late race the one that is pulling". An owner [can't tell which to end](../bugs/6463-a-slow-backup-keeps-a-long-put-from-one-that-found-room.md). It could if `Pulling` said how far a pull had come.

**Long turns of the scheduler for the threads that move long values,** so that short exchanges pass them. This was a throwaway switch. Beside values of 1 GB, the p99 of 1 MB was 25 and 25 ms without,
21 and 30 with turns of 12 ms for the threads that copy and bring pages in, and 25 and 22 with the long transfers' too.

## What stands in the way

- **A huge put that every backup refuses.** In the traces of twelve puts of 1 GB in the tight load, five waited 1.0 to 1.2 s for that, and two waited 0.1 and 0.3 s. One move would have made room, but a waiting backup starts none.
  If it did, all the hosts that were asked would give at once, and none would take. The owner would have to choose one, which needs a new message. Meanwhile each of them evicts all its spares.
  We think that the exchanges of 5 s above are such waits too, but those runs had no trace.
- **An owner that has more than a store of its own values,** in a cluster that is over half full, is [throttled by design](shedding.md). With 37% of the puts on one host of eight, its 1 MB puts waited 0.3 to 1.4 s, and 11 s once the drops had stopped.
- **0.3 s for 1 GB** needs more than five cores. A blocking put and a fetch come one after the other, and the check alone takes 0.1 s.
