---
topic: The exchange, and scale
summary: "Bound ranks scale as sockets do. 10,240 ranks lose a host and no step, but their readers wait 2 s."
---

# Two questions of scale

## The questions

**1. With a bound rank on every core, do a step's slowest exchange and the model's lost time grow faster than plain sockets' do, from 8 hosts to 32?**
A model waits for its slowest rank, so the pauses that nodes cause may add up across hosts. One machine of 32 cores holds eight such hosts, and they share a kernel.
The smallest cluster that answers it has 32 machines of 4 cores. Its four quarters give the figure for 8 hosts, so that both sizes have the same slow machines.

**2. Can 10,240 ranks on 80 hosts write one stream, and lose a host at the peak, with no confirmed step lost and no wait among the other hosts over 1 s?**
A team's writer has run with 1,000 ranks at most, as threads. One machine has neither the process ids nor the cores for ten times that, and its loopback hides whatever rank 0 does once for each rank, in turn.
The question names its cluster: 80 machines. Each has 4 cores, as in [the run of `burst`](hundreds-of-machines.md), and each tile has 206 KB.

A step needs every rank, so no step of the old team can be confirmed after the loss. The words of the second question therefore mean this:

- A step is **confirmed** once any rank's `flush` has returned after it. It is **lost** unless every reader gets it, as it was first written, with every byte right. The readers stay two steps behind, so that they read some confirmed steps only after the loss.
- **The model goes on** as a new team of the ranks that are left, which takes over the lost tiles and opens a writer with `resume=True`. Its launcher may tell it to, or it may wait for the store's `PeerGone`, which comes with the expulsion. Both are timed.
- A **wait** is any call on a host that lasts: a `write`, the time until its step is confirmed, a reader's read of a confirmed step, and the opening of the new writer.

**A third, smaller question: do the promises hold for long values on lossy links, through a cut of power?** [Lent pages](checking-lent-pages.md) have met faults only on loopback and in namespaces, where both ends share a kernel and a killed node's connections are reset.
Six machines answer it, as in the check's default cluster.

## The answers

1. **No.** From 8 hosts to 32 the store's slowest exchange grew 1.43 times and its lost time 1.41 times. Those of sockets grew 1.47 and 1.49 times.
2. **No confirmed step was lost, in any of nine runs with a loss. The second is missed, in every one of them.** On the final code, a reader of the lost host's tiles waited up to 2.4 s, and the new writer took 0.9 to 1.2 s to open.
   A model that waits for `PeerGone` stands still for 32 s. One transfer on plain sockets took 0.29 s at worst.
3. **Yes,** in one run.

The final runs are of 58809d91, built with optimisation level 2 and no LTO. The machines are virtual, with 4 AMD EPYC cores, and differ in speed. Their links are tunnels that use the machines' own cores, with a round trip of 2 ms.
*A raw stream* is one TCP stream from each machine to the next, all at once. The runs are `58809d91-*`, `earlier-output-80.json` and `009f4989-*` in [`bench/results/machines`](../../bench/results/machines).

## 1. Bound ranks on 8 and 32 hosts

This is `bench/machines.py --seconds 3 bound -- --warm-up 0.5`, three times on all 32 machines, and in turn with that three times on each quarter. A run has 60 timed steps in each way, and the ways take turns within it.
Each machine's ranks meet after every slice of 1 ms, and all meet over TCP at a step's end. A barrier of all machines after every slice would itself have taken several slices.

**How the limit is counted.** A host's four ranks send 4.2 MB to their backups and then 4.2 MB to their consumers. A step waits for the slowest link, whose raw stream carried 75 MB/s among 8 machines and 70 among 32, on average.
That makes 112 and 120 ms. It is half of that where the backup is the consumer.

| mean ms a step, and its range over the runs | 8 hosts, 12 runs | 32 hosts, 3 runs | growth |
| --- | --- | --- | --- |
| the limit | 112 | 120 | 1.07 |
| **the slowest exchange:** sockets | 127 (116 to 145) | 187 (173 to 199) | 1.47 |
| the store | 118 (86 to 151) | 169 (165 to 172) | **1.43** |
| the store, with 200 handoffs a second from each rank | 127 (97 to 152) | 175 (158 to 197) | 1.38 |
| **lost to the model:** no exchange | 16 (15 to 19) | 21 (20 to 23) | 1.3 |
| sockets | 134 (122 to 152) | 199 (182 to 208) | 1.49 |
| the store | 129 (94 to 159) | 182 (175 to 191) | **1.41** |
| the store, with handoffs | 145 (113 to 171) | 199 (187 to 218) | 1.37 |
| the worst exchange of all: sockets, the store, with handoffs | 450, 346, 827 | 795, 365, 382 | |
| a node's CPU: the store, with handoffs | 22, 34 | 22, 36 | |

The store's lost time was 0.76 to 1.21 times that of sockets in the runs on 8 hosts, and 0.84 to 0.99 on 32. An earlier trial on other machines gave 0.68 and 1.14 on 8, and 0.91 and 0.96 on 32.

| ms until half, 90% and all of the machines had, in the median step | sockets, 8 | the store, 8 | sockets, 32 | the store, 32 |
| --- | --- | --- | --- | --- |
| exchanged | 59, 78, 86 | 54, 80, 90 | 56, 78, 124 | 48, 76, 122 |
| computed | 114, 134, 142 | 112, 138, 150 | 111, 133, 190 | 105, 134, 184 |
| met the others | 144, 146, 147 | 152, 154, 155 | 195, 199, 211 | 186, 190, 196 |

| share of all cores' time, on 32 | programs | kernel and interrupts | stolen | idle | the nodes' part of those |
| --- | --- | --- | --- | --- | --- |
| no exchange | 44% | 46% | 0.9% | 9% | 0.2% |
| sockets | 61% | 23% | 0.6% | 16% | 0.2% |
| the store | 60% | 26% | 0.6% | 14% | 2.3% |

Those shares mislead, since a rank spins as it waits, and computes by reading a clock in the kernel. By the ranks' own clocks, the store's mean step of 232 ms on 32 hosts is 50 ms of computing, about 50 in the typical host's exchange, and the rest waiting for other ranks.

**Why the last were last: the tail of the links, and no one machine.** Half and 90% of the hosts end their exchanges as soon among 32 as among 8, and only the last is later. With the store, each of the 32 was last at some step, and none in over an eighth of them.
Sockets have the same tail. We did not look inside the tunnels for its cause.

**What this does not show.** The links cost over 100 ms a step here, which could hide pauses of a few ms that would add up on a fast network. The handoffs come nearest to those, and they added 16 ms on 8 hosts and 17 on 32.

## 2. One stream from 10,240 ranks

This is `bench/machines.py --ranks 128 --seconds 20 output -- --fault kill --fault-at 10`, with `--told-after 0.9` in four of the five runs. Each second the ranks write 2.2 GB, and at the same instant 79 readers begin to read as much.
So a host sends 54 MB in a step, where that of `burst` sent 75. The last host is frozen 0.1 s into a step, and killed 5 s later. It has ranks and backups, but no reader, and it does not lead the log.
In each run every reader got all 22 steps, with every byte right, no node warned of anything, and the memory came back 9 s after the stream's removal.

| the worst on any host that lasts, ms | told, 1 | told, 2 | told, 3 | told, and rank 0's host is lost | not told |
| --- | --- | --- | --- | --- | --- |
| a `write` that returned | 363 | 195 | 330 | 328 | 321 |
| a step, until it is in the stream | 928 | **1,170** | **1,329** | **1,487** | **1,491** |
| of 19 timed steps, those over 1 s | 0 | 1 | 1 | 7 | 1 |
| the same in the three steps of warming up | 1,560 | 1,685 | 1,927 | 1,570 | 1,597 |
| a read, in the two steps at the loss | **1,983** | **2,329** | **1,406** | **1,955** | **2,421** |
| any other read | 699 | 807 | 691 | 737 | 821 |
| from the loss until every rank has left the old writer | 1,263 | 1,163 | 1,405 | 1,270 | **32,590** |
| a new team and its writer, from then | **1,208** | 945 | **1,041** | 922 | **1,035** |

**Plain sockets,** with the same ranks and tiles, took 75 ms for one transfer, with a p99 of 153 and a worst of **285**. With a second transfer to the next host they took 77, 423 and 5,247, and nobody there waits for that second one.
In an earlier run the worst were 316 and 1,617.

**How the limit is counted.** A host's ranks have 27 MB for their backups, and a step needs every host's. The slowest raw stream carried 39 to 45 MB/s, which makes 600 to 690 ms, and the median one 98, which makes 275.
A reader takes its 27 MB from all hosts at once, as the sockets' one transfer does, so that is its limit.

| the median step of each run: ms until hosts had ended | limit | half of them | 90% | the last |
| --- | --- | --- | --- | --- |
| their writes | | 26 to 27 | 50 to 54 | 108 to 145 |
| the step is in the stream | 600 to 690 | | | 748 to 974 |
| their ranks' `flush` has returned | the same | 765 to 950 | 768 to 953 | 780 to 961 |
| reading and checking a band | 75; the last 285 | 308 to 358 | 391 to 418 | 566 to 594 |
| the second read at the loss, which all begin 0.9 s after it | the same | 623 to 1,283 | 757 to 1,452 | 830 to 1,621 |

A `flush` waits for every step that has been written. So after a step that takes over a second it gives only an upper bound, and a cursor of its own times each step's coming. The timed steps' bounds went up to 3.0 s.

| share of all cores' time before the loss | programs | kernel and interrupts, which is mostly sending | stolen | idle | the nodes' part of those |
| --- | --- | --- | --- | --- | --- |
| the five runs | 8.2 to 8.5% | 22% | 1.8 to 3.1% | 66 to 68% | 7.6 to 7.8% |

### Why the last were last

One run with no fault had timers in rank 0's thread, which were not kept. Its median step was in the stream after 759 ms.

| the median step, ms | waiting for the last host's backups | hearing the ranks after it | packing, and putting the item's body | the ticket and the log | telling the ranks |
| --- | --- | --- | --- | --- | --- |
| | 683 | 26 | 15 | 36 | 18 |

**Nearly nine tenths is the wait for the slowest link.** One host was last in 16 of 25 steps, and its raw stream carried 48 MB/s. Another, which lost 22% of its time to its machine's host, was last in four.
Rank 0's own work on 10,240 ranks is under 0.1 s. We had guessed that it would be the bottleneck, and it is not.

A step that is not in by the next second competes with that second's traffic. In the warm-up the body's put took up to 435 ms, and the ticket 167. That is probably why most late steps come after 1.3 s, and few just after 1 s.
The sockets show that these tunnels carry three times as much to many hosts as to one. Spreading a host's backups might therefore gain much here, and nothing on a network whose limit is a host's own port. It was not tried.

### What was fixed

Each row is one or two runs on 80 machines, and the rows were not all on the same ones. They are A to D in the earlier runs' file, and E is the run with timers.

| | the first opening, s | the second |
| --- | --- | --- |
| A: as it was | 2.68 | 1.65 |
| B: rank 0 asks its node about all its ranks together, and not in 10,240 round trips | 2.26 | 1.61 |
| C, D: Python writes out a team's ids only when asked | 1.60, 1.43 | 1.13, 1.45 |
| the final five: rank 0 keeps one rank's arguments, and not 820,000 names of cursors | 0.72 to 1.14 | 0.92 to 1.21 |

Before the last change, a profile of the opening had about half of its samples in the first touch of new pages, which is dear on these machines. Each rank still parses every id, and a host has 128 ranks on 4 cores.

**A writer's failure made every rank tell every other.** That was found by reading, and these runs hardly provoke it, since their ranks are waiting when the writer ends. With 300 ranks on one machine, of which one left while the others computed,
the nodes spent 0.21 s and the ranks 0.05. Now that a rank tells only rank 0, they spend 0.08 and 0.01. At 10,240 ranks it would have been 100 million messages.

Runs A to D also lost no step. Their worst reads were 2.98, 2.21, 2.37 and 2.29 s. In A one `flush` took 4.3 s, while one machine lost over half of its time to its host.
The very first run completed its load, but a fault in the benchmark's report lost its figures and its verdict.

### What still stands in the way

- **A reader waits for the lost host's backups to take over,** although they have the bytes. That is [bug 5941](../bugs/5941-a-step-waits-for-a-silent-owner.md), whose page has three designs. The right one changes a rule of listing, and was not begun.
- **Only the expulsion tells a team of its loss.** A silent host may return, so the store can't say `PeerGone` sooner than `expel_after`. A model can give `write` a timeout and open a new writer at once, as these runs did, without waiting for that.
- **A team's other calls still tell all from all when they fail,** and `Team.join` sends each rank every id from one host. Neither was run at this size.

## 3. Long values on lossy links

This is 009f4989, on six machines with packets of 9,000 bytes. Each delayed what it sent by 3 ms, and lost 0.5% of it. `moorings check load` ran for 150 s with `--broadcasts 2 --published 5 --aimed 0.2 --fused 0.2`.
Two thirds of those broadcasts have 6 or 32 MB, which is long enough to be lent. One host was cut off for 10 s. One was cut off, lost its power, and came back after 42 s. A third lost its power and was back in 5 s.

**Every promise held,** over 6,616 puts, 11,228 fetches, 273 broadcasts and 107,112 messages. The verdict says that no connection lost packets, since it counts only the losses that the check itself injects.
We did not count the pages that were lent, nor whether any was on its way at a cut.

## Cost

165 core-hours: 145 on 80 machines in four sittings, which include the first trial of `bound`; 19 on 32; and under 2 on 6.
