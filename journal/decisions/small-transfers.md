---
topic: Moving and keeping bytes
summary: "It was wake-ups more than the seal, and what saved them did not pay at full load."
---

# Winning back the 1 MB exchange

## The problem

An idle 1 MB exchange had gone from 2.0 ms at 84e6679 to 3.2, and a step of 1,000 ranks from 280 ms to 390. We suspected the seal, the checksum under it, and the move
[off the loop](node-loop.md), and had never measured them apart.

## Where the time went

`perf record -e raw_syscalls:sys_enter,raw_syscalls:sys_exit` shows one exchange hop by hop, in any build. The nodes' threads were woken about 30 times for one exchange, and 13 times at 84e6679.
**Even a 4 KB exchange had slowed by a half, and its seal costs nothing.** A pull went from the loop to a transport thread and back. And each time that the loop woke one of those two threads, it woke the other to look for work.

No quiet machine was to be had for this part. So all the variants' clusters ran side by side, and took turns of 56 exchanges, to seven consumers. Two clusters of one build still differed by up to 15%, so the first table has three of each.
Medians in ms, on 8 cores whose host took 8 to 13% of them:

| 1 MB | wait | nodes' CPU | nodes' wake-ups |
| --- | --- | --- | --- |
| 84e6679, which [guessed the consumer](../superseded/sending-ahead.md) and lent its pages | 1.33 | 1.90 | 13 |
| 32df030 | 2.32 | 2.96 | 30 |
| every short transfer back on the loop | 1.94 | 2.36 | 16 |
| **a few pulls on the loop, and one thread that sends** | 2.05 | 2.47 | 20 |
| the same, with the worker reporting each 512 KiB and not each 256 | 2.05 | 2.53 | 19 |
| the same, reporting only at the end | 2.19 | 2.61 | 19 |

| one cluster of each, in two other runs | 4 KB | aimed | 1 MB | aimed |
| --- | --- | --- | --- | --- |
| 84e6679 | 1.43 | | 2.53 | |
| 32df030 | 2.10 | 1.48 | 3.58 | 2.90 |
| one thread in and one out, and nothing on the loop | 1.99 | | 3.68 | |
| **a few pulls on the loop** | 1.63 | 1.23 | 3.24 | 3.03 |
| everything on the loop | 1.53 | 1.20 | 2.82 | 2.68 |
| the second run: everything on the loop | | | 2.84 | 1.93 |
| the same with no seal at all, as a bound | | | 2.37 | |
| with no checksum at the receiver | | | 2.65 | |
| in pieces of 1 MiB | | | 2.93 | |

On a full 32-core machine the last three were no faster at all. A profile there gives, for both transfers of one exchange of 2.1 ms: sleeping and waking 0.35 ms, the sender's seal 0.09 (it is the first to touch the bytes),
the receiver's 0.07, all checksums 0.06, the sender's copy with its fresh pages 0.07, and asking for pages that were there already 0.04.

## What we chose

| | for | against |
| --- | --- | --- |
| Everything on the loop, as at a239efe | The fewest wake-ups. | It is what made four nodes slow. And the loop must always sleep inside the transport's runtime, which is a second system call for every message. |
| **A pull runs on the loop if that is not crowded, and has fewer than four** | Both hops of a pull go. With no pull, the loop sleeps as before. | A message can wait for a piece of each of four pulls. A connection moves between runtimes. |
| Sending there too | About 5% more at 1 MB. | A request wakes one thread either way, so only sending ahead would gain, and its connection would have to be taken from the task that waits on it. Not built. |
| Dropping the checksum | 3% of the CPU. | It is all that guards a short value from its worker to its reader, and 84e6679 paid for it too. |
| A faster keyed hash | | GMAC takes 40 µs for a megabyte in the cache, about as long as a copy. [The others are slower](tls.md). |

Two more costs were found by profiling, and neither was among our guesses.

- **Warm pages were brought in again.** `MADV_POPULATE_READ` walks every page even when all are there, which was 8% of the nodes' CPU at 16 MB. A pull now looks at one page in each 512 KiB first.
- **Each operator's question made a TLS handshake with every host.** The benchmark asks `moorings why` several times a second, and `steps` on 8 hosts made 45 to 70 connections a second.
  We blamed pulls that had lost a race, until ten times the patience left the number of new connections as it was. A question's connection is now kept for 30 s. We expected that to show in `steps` on 60 hosts, and it did not.

## What it gave

All three changes in turn with 32df030, on a 32-core AMD machine that ran nothing else, but whose host was busy. Runs of 10 s, in ms, in the order run. A dash was cut off by our time limit.

| | 32df030 | now |
| --- | --- | --- |
| one exchange of 1 MB, median | 3.14, 2.66, 2.90 | 2.29, -, 2.66 |
| aimed | 2.26, 2.12, 2.16 | 1.97, -, 2.19 |
| 4 KB | 1.03, 1.13, 0.85 | 0.75, -, 0.83 |
| 16 MB | 22, 27, 21 | 21, -, 25 |
| `steps`, 1,000 ranks: the median step | 387, 769, 381 | 401, 452, 425 |
| the nodes' cores | 4.3, 5.4, 4.2 | 4.2, 4.3, 4.4 |
| `counts` on 60 nodes: the exchange's p50 | 26, 16, 19 | **36, 56, 44** |
| p99 | 77, 38, 63 | **109, 315, 230** |
| the floor's p99 | 18, 11, 14 | 16, 26, 26 |
| cores that nodes and workers got | 27.5, 28.0, 27.8 | 26.7, 25.0, 25.8 |
| seconds that the cores waited for their host, in the whole turn | 56, 270, 27 | 164, 452, 228 |

**`steps` gained nothing, and `counts` was worse in every pair.** But the host took more from the new code in every pair, and a full machine that loses two cores is another machine.
So we ran `counts` on both builds *at the same time*, on the same six overloaded cores: 8 nodes and 130 workers each, at 24,000 handoffs a second four times and 15,000 three times.

| | 32df030 | now |
| --- | --- | --- |
| the exchange's p50 | 96, 93, 86, 84; 45, 70, 51 | 82, 74, 84, 68; 41, 61, 50 |
| any handoff's p99 | 177, 177, 175, 182; 81, 141, 81 | 166, 164, 181, 163; 77, 126, 98 |
| the longest exchange, s | 11.6, 10.7, 8.1, 7.5; 3.3, 7.6, 3.2 | 4.9, 8.2, 8.6, 10.7; 2.8, 7.1, 4.6 |

There the new code's median was the lower in all seven. On 8 cores that lost half their time it was 594 against 570, and 314 against 593. So we kept it at first, **with no gain shown at full load on 60 nodes**, and four nodes not measured again.
On an overloaded machine a few exchanges take seconds in both builds, while no handoff takes half of one. `perf trace` found workers standing for up to 2.5 s in one `sched_yield` or `mprotect`.
So we blamed the yields of a worker's spin, and were wrong: with fewer yields, with none, and with no spin, the longest exchange still took 7 to 13 s. It seems to be a worker's wait for a core, but we have not shown that.

## Two of the three were taken out again

That left the number that matters most in doubt, so we ran `counts` on 60 nodes again, with and without 8254b47, in turn, on a machine that was nearly quiet. Runs of 10 s, in ms:

| | pulls on the loop | none |
| --- | --- | --- |
| the exchange's p50 | 17.6, 12.1, 14.6 | 12.2, 14.3, 11.6 |
| p99 | 56, 37, 41 | 38, 49, 37 |
| over the floor's p99 | 6.3, 5.9, 4.8 | 4.0, 4.7, 3.6 |
| the nodes' cores | 12.7, 12.7, 12.7 | 12.7, 12.6, 12.9 |

So the threefold loss above was the host's doing. But the ratio was now worse in six pairs of six, and a tenth of an idle exchange does not pay for that, or for a second runtime in the loop. **2f3ed73 removes it.**
The kept connection (a207d5f) had gained nothing, and it hid the fault that a test of late hosts injects, so 84bed16 removes it too. Only the look at warm pages stays.

## Stripes from 16 MB

Built with a switch, and not kept. On the same 8 cores, a 16 MB exchange took 19.8 ms in one stream, 16.5 in two and 15.5 in four, and aimed 13.9 against 11.1. On the full machine they gained 6 to 12%.
With no seal it took 19.6, and in pieces of 1 MiB 22.5.

So **this is the next thing to do for 16 MB**. We left it because a [broadcast's lines](broadcast.md) and the [judging of slow hosts](slow-hosts.md) both rest on such a value being one stream, and it gains nothing where the link is the limit.
