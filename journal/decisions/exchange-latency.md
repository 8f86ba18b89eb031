---
topic: Moving and keeping bytes
summary: "Where the wait at full load goes, and what shortened it."
---

# The 1 MB exchange at full load

The figure that matters most is its p99, against twice the loaded floor's and three times the idle floor's.
All runs here are `moorings bench counts --duration 15` on an otherwise idle 32-core AMD virtual machine, so each
p99 is of only 600 direct exchanges. Each pair of rows ran alternately on one machine. Pairs ran on different
machines, so compare them through the floor. [Performance](../../docs/reference/performance.md) has the final figures.

| build | p50, ms | p99, ms | loaded floor's p99 | cores busy |
| --- | --- | --- | --- | --- |
| the baseline, 1f32ede | 14.3, 8.1, 8.4 | 40.0, 16.7, 17.2 | 8.1, 7.3, 5.4 | 27.5 |
| nearly the same code, 3e410a5 | 9.2, 8.6, 9.2 | 19.7, 18.6, 19.1 | 7.6, 6.1, 7.0 | 27.4 |
| | | | | |
| with [slack](../superseded/slack.md), eb7e3e3 | 11.2, 5.9, 5.7 | 29.8, 9.9, 8.7 | 7.1, 4.0, 4.2 | 21.1 |
| and huge pages, 4af7825 | 4.8, 4.9, 4.7 | 7.9, 9.1, 9.0 | 3.9, 4.1, 3.9 | 20.9 |
| | | | | |
| and short turns and fair writes, as 3e854b9 | 5.1, 5.3, 5.7 | 15.1, 8.4, 12.0 | 8.6, 4.2, 5.6 | 22.2 |
| and one thread, as 051c80d | 5.0, 4.6, 4.9 | 11.3, 7.7, 9.2 | 3.6, 3.2, 3.4 | 22.1 |

The first run on each fresh machine is the slowest, probably because its memory has never been touched.

## First guess: the wait is wake-ups

Sending a message takes 0.45 ms under load (a third of what three relays add), and has three wake-ups. A relay
of the floor has one, and takes 0.15 ms. An exchange has sixteen: the timer, two to get room, six to save,
three to send and four to fetch. The floor has six. That is most of the gap; moving the bytes costs about the
same on both sides.

We had expected the bookkeeping or Python's pickling to matter. Neither shows.

## What we tried

**Less of everything else.** At 27 cores of 32, every wake-up queued. [Slack](../superseded/slack.md) halved the p99, and is
the one large gain.

**Huge pages.** Shared memory has none by default, but `MADV_COLLAPSE` makes them anyway. CPU time for each MB,
on a busy Intel machine:

| | small pages | huge pages |
| --- | --- | --- |
| bringing it in | 593, 647 µs | 164 µs; 1,384 µs the first time |
| a put's copy, mapping for writing | 403, 421 | 301, 301 |
| the same, mapping for reading, which faults 16 pages at once | 349, 403 | 211, 227 |
| a reader's first look | 254, 258 | 173, 176 |
| giving it back | 142, 148 | 3 |

A busy store also keeps one huge page ready, so that small values never wait for fresh memory: in one run 3 of
4,674 large allocations missed it. Together these took 0.9 ms off the median, and nothing that we could see off the p99.

*What went wrong:* an hour later, with the machine's memory full of page cache, the nodes spent 2.4 cores
compacting it to make those pages. A process now gives huge pages up for a while after one slow one.

**One thread.** The node's loop and its short transfers had a thread each, and woke each other four times in an
exchange. On one thread the median fell by about 0.5 ms. The price is that a handoff can wait behind a 1 MB
transfer. Long transfers, new callers and operators' questions still have threads of their own. The two-thread
version is 3e854b9.

**Short turns, fair writes and sending before summing** (23a1f9a, 3e854b9). The node asks the scheduler for short
turns, writes only a few links a turn so that a lone message passes a burst, and starts to send a chunk before it has
summed it. **We could measure no gain from them**, and did not run them alone against their parent. They stay
because each bounds a wait that we know to exist, the first on hosts whose cores are full of simulation.

**The floor moved.** In the last pair, the idle floor's median was 1.75 ms in one checkout and 1.25 ms in the other,
with the same code. We think that it depended on where malloc had put its buffer. The buffer is now on a page.

## Timing each step

The first guess was only half right. We put timestamps into a build of 21082e8 and followed 593 direct exchanges at full load.

| step | mean, ms |
| --- | --- |
| the producer wakes, and packs the array | 0.44 |
| it gets room from its node | 0.31 |
| it copies | 0.32 |
| the backup is told, and asks | 0.51 |
| 1 MB goes to the backup | 0.78 |
| the answer reaches the producer | 0.43 |
| the handle reaches the consumer | 0.49 |
| its node is told, and asks | 0.32 |
| 1 MB goes to the consumer | 0.82 |
| it wakes, and checks every byte | 0.50 |

The slowest twentieth were slower in every step, by 1.1 to 1.8 times, and had no one cause. So the way to a shorter
tail is a shorter path. The two transfers were the largest steps, and not, as we had thought, as cheap as the floor's.

**Spinning lost.** If wake-ups were the cost, not sleeping should have removed it. One run each, in turn, with the seconds
that the machine's cores waited for their host:

| who spins, for values from 256 KiB | p50 | p99 | floor's p99 | waited |
| --- | --- | --- | --- | --- |
| nobody | 8.2, 4.8 | 28, 8.5 | 8.9, 3.7 | 63, 1.7 |
| workers and nodes, without yielding | 5.2 | 12.1 | 4.5 | 4.7 |
| the same, yielding | 4.6 | 8.6 | 4.1 | 1.4 |
| workers only | 4.5 | 7.9 | 3.6 | 1.2 |
| nodes only | 5.7 | 13.6 | 4.4 | 15 |

A hop saved about 0.05 ms of its 0.15 to 0.2. The rest is running code whose memory has left the cache. A worker that yields to a
busy simulation may also lose a whole turn. The workers' part is 8dcd1a5, removed in fef81d7; the nodes' was a throwaway patch.

**The backup follows the copy** (74996c8). A worker starts its put before it copies, and says how far it has got. The backup gets ready
meanwhile, and for a large value it receives the start while the worker copies the end.

**Each chunk is summed once** (61e2261), by whoever has just written it, and the source then
[lends its pages to the socket](bulk-transfer.md#sendfile-lost-and-then-won) without reading them.

| both together, alternating | p50 | p99 | floor's p99 | waited | 2 GB put, as a share of a raw stream |
| --- | --- | --- | --- | --- | --- |
| before, 41b3158 | 5.6, 4.6, 4.5 | 16.5, 9.2, 7.0 | 6.0, 4.1, 3.5 | 29, 12, 28 | 0.66, 0.67, 0.63 |
| after | 4.1, 3.7, 6.3 | 17.0, 6.1, 23.4 | 5.5, 3.5, 6.6 | 24, 5.6, 73 | 0.82, 0.97, 0.83 |

That host was noisy, and these runs alone show a gain only for the 2 GB put. The median fell from 4.5 to 4.8 in every quiet run before to
3.7 to 4.1 in every quiet run since. The price is that a backup sets room aside a little sooner, and holds it while a paused worker is in mid-copy.

Those two commits also hold two small changes that were never timed alone, so we can't say that they help. A finished pull wakes the node's
loop without a system call, and a turn writes to its workers before it reads their requests.

**A shelf lost.** The node kept 2 MiB ready, which a worker took with one compare-and-swap, to save the round trip for room
(e7188a3, removed in 40c3693). Runs of 20 s, alternating:

| | p50 | p99 | floor's p99 | waited |
| --- | --- | --- | --- | --- |
| without | 4.07, 3.76, 3.97, 7.6 | 9.5, 6.7, 7.4, 42 | 5.9, 3.5, 3.8, 9.9 | 1.5, 5.8, 8.1, 101 |
| with | 3.85, 4.24, 3.58, 5.3 | 7.4, 8.9, 7.6, 14.5 | 4.0, 4.5, 4.0, 5.4 | 11, 23, 4.9, 89 |

It may be worth 0.2 ms at the median, but the p99 stayed at 1.8 to 2.0 times the floor's. That does not pay for 250 lines and the
only memory that every worker can write.

## A second look at each step

With the median at about twice the floor's, we timed the steps again, more finely. Half of the wait was touching the bytes, in five steps that
each waited for the last: the copy, then page faults and a transfer for the backup, and the same for the consumer. None could be made much quicker, but they could overlap.

| change | commit | what it hides |
| --- | --- | --- |
| A short pull takes its page faults while its request travels | 54e72e5 | 0.1 ms, twice |
| The worker maps the whole huge page, and copies in steps of 256 KiB that the backup follows | c09b55f | most of the copy |
| The put begins in the step that finds its room | a444a43 | one wake-up |
| [Fetching ahead](../superseded/fetching-ahead.md) | 1e3342d | the consumer's waking |
| A pull's request leaves before the node's turn goes on | c6ee1ee | the rest of that turn |
| The worker stays awake for the answer | f93b04c | three wake-ups |

One build had timestamps and a switch for each, and was not kept. It had the third change throughout, and not the fifth. Runs of 14 s, in turn, in ms:

| | p50 | p99 | loaded floor's p99 | seconds stolen | p50 beside Ray's load |
| --- | --- | --- | --- | --- | --- |
| all off | 4.46, 4.69, 4.45 | 10.8, 12.7, 12.8 | 7.0, 4.2, 4.4 | 3, 53, 18 | 2.56, 2.63, 2.60 |
| all on but the steps and staying awake | 3.70, 5.27, 3.61 | 6.3, 19.1, 6.5 | 3.4, 6.2, 3.4 | 1, 75, 1 | 2.26, 2.43, 2.16 |
| all on but staying awake | 4.01, 4.87, 3.84 | 9.5, 15.9, 6.5 | 4.8, 5.6, 3.8 | 28, 33, 7 | 1.99, 2.44, 2.33 |
| all on | 3.22, 5.44, 3.26 | 6.1, 19.0, 5.7 | 3.4, 6.4, 3.3 | 0, 74, 0 | 2.05, 2.44, 1.97 |

Stolen time moves these more than any switch does, so the timestamps say more than the totals. With steps, the backup's first bytes left 0.1 ms after it asked, and without, 0.3 ms.
The first quarter was copied in 0.12 ms through a huge page, and in 0.19 without. Staying awake took about 0.1 ms from each of its three waits.
[Performance](../../docs/reference/performance.md) has the whole against its parent, with no timestamps.

**Spinning lost once, and is now kept.** We had judged each gain of 0.2 ms alone, against noise that was larger. A spin that does not end within 2 ms now
stops that process's spinning for a hundred times as long, which answers the fear of a crowded core or a slow network.

**The tail still has no one cause.** In a quiet run, the slowest 2.5% of 1,522 exchanges lost 1.2 ms on the way to the backup, which is three hops, and 0.2 to 0.6 ms in
each other step that wakes a process. No host had more than 4 of the 39. With about 8% of the CPU stolen, each such step lost 2 to 3 ms. What stands in the way is that an exchange still
wakes a node about ten times, on a machine that is two thirds busy, while the idle floor has the machine to itself.

## A third look

[Sending the bytes with the handle](../superseded/sending-ahead.md) and [getting the huge pages back](huge-pages.md) have pages of their own. We also tried other ways to wait, switching between them four times
a second within one run on a shared Intel machine. Each cell is the p50 and the p99 of 400 to 1,150 exchanges, in ms:

| a worker that waits for its node | 8 nodes | again | full load | again | again, overloaded |
| --- | --- | --- | --- | --- | --- |
| **spins and yields, as before** | 4.13, 7.2 | 3.42, 6.7 | 5.83, 37 | 3.34, 12.3 | 17.0, 68 |
| sleeps | 4.30, 9.0 | 3.67, 8.2 | 5.95, 17 | 3.52, 12.7 | 15.4, 41 |
| spins without yielding | 4.64, 10.7 | | 6.39, 25 | | |
| sleeps, and asks for short turns | 4.18, 8.0 | | 6.09, 36 | | |
| spins until another task takes its core | | 3.54, 9.1 | | 3.41, 10.9 | |

Spinning wins while there are cores to spare, and **loses when there are none**. A worker that puts often soon stops spinning there, but each of the benchmark's workers puts too seldom to learn it.
We left it. Stolen time and the neighbours on this machine moved these figures far more than any row did.

## Was it the machine, or a regression?

`0e3157e` had a p99 of 5.4 ms on a quiet AMD machine, and `afe53c6` had 14 to 17 on an Intel one. So we ran the two in turn on the Intel one, for 60 s each. **It is the machine.**

| | `0e3157e` | `afe53c6` |
| --- | --- | --- |
| direct p50, ms | 3.69, 2.93, 3.76 | 3.10, 3.36, 3.45 |
| p99 | 12.2, 9.0, 15.3 | 10.1, 10.8, 11.6 |
| loaded floor's p99 | 6.4, 4.6, 7.8 | 5.3, 5.4, 5.9 |
| native relay, million handoffs/s | 2.11, 2.93, 1.87, 1.76, 1.95 | 2.44, 1.85, 1.93, 2.08, 2.04 |

## The scheduler

If the tail were nodes waiting for a core, giving them priority should shorten it. We had also noticed that Linux schedules each session as a group, and that the benchmark's 60 nodes are one session and its workers another.
Each row was set from outside on a throwaway build, in two rounds of 20 s on the Intel machine:

| | p50, ms | p99 | loaded floor's p99 | cores busy |
| --- | --- | --- | --- | --- |
| **as it is** | 4.4, 3.2 | 15.7, 11.2 | 7.7, 5.0 | 22.8, 20.9 |
| nodes in the workers' session | 3.9, 3.7 | 13.0, 13.7 | 7.0, 7.7 | 21.6, 21.3 |
| each node's loop at nice −10 | 4.2, 2.9 | 15.3, 8.7 | 9.3, 4.8 | 22.0, 18.0 |
| both | 3.7, 4.4 | 15.7, 25.6 | 8.1, 16.0 | 22.3, 23.3 |
| each node's loop in real time (`SCHED_FIFO`) | 6.4, 6.0 | 33, 40 | 24, 21 | 25.6, 25.2 |

**The guess was wrong, and none is kept.** Real time was much worse: the nodes used a quarter more CPU, we think because one that runs the instant it is woken has less to batch.
What the p99 does follow is the last column. The same load cost from 18 to 23 cores within ten minutes, with hardly any time stolen, so the virtual cores' own speed seems to wander.

## Not built

- **Smoothing fan-out.** Each new value of the load goes to 100 workers at once, and we think that those bursts make
  much of the tail. Giving them slack would flatter this figure, and slow the broadcast that a real step waits for.
