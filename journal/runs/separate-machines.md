---
topic: Knowing that it works
summary: "The load and the faults across a real network."
---

# Separate machines

On one machine the nodes share a clock, a kernel and a loopback that never loses anything. These
runs take that away. Every figure here is in [`bench/results/machines`](../../bench/results/machines).

## The release's hour

2f3ed73, with etcd, on two clusters at once, since several machines had been taken away from us that afternoon. Only two fixes came later, to `workers()` and to reading an overfull etcd. Waits are p50 and p99, in ms.

| `counts` | 60 machines of 2 cores | 8 of 8 cores | a rehearsal of 20 minutes on 60 others, at 04fc4dd |
| --- | --- | --- | --- |
| handoffs a second | **186,434** | **188,730** | 199,840 |
| 1 MB exchange | 35, 159 | 42, 416 | 40, 177 |
| the loaded floor | 29, 117 | 31, 11,128 | 30, 115 |
| a put of the load, median by size | 6.4 to 11 | 11 to 17 | 6.1 to 11 |
| how far the busiest owner fell behind | 393 s | 994 s | 4 s |
| errors | none | none | none |
| the nodes' private MB, by tenth of the run | 503, 508, 507, 500, 499, 498, 497, 497, 499, 501 | 213, 216, 217, 218, 209, 205, 203, 204, 201, 200 | 498 to 512 |
| values left 15 s after the end | none | none | none |
| followed values that counted as never freed | **237 of 14,216** | **414 of 14,391** | none of 4,830 |
| the gate | **missed** | **missed** | passed |

**Neither hour is a result.** The busiest owner has 13% of the puts, 60 a second, and waits for each and then sends 100 messages. That leaves it 16 ms for each, which these links did not always give.
Once it is a value's whole life behind, its values are dropped as they arrive, and an eighth of the handles and their handoffs are missing. So the memory is flat, but under a load that fell, and says little about the 1% an hour.
The first round's hour kept up, with puts of 5.0 to 7.6 ms, on other machines. We have not separated how much of the difference is ours. [A 1 MB exchange is slower than it was](../decisions/small-transfers.md). A program that puts this often should use `put_async`, as the audit's crowd does.

**The gate seems to be the benchmark's mistake, but we have not proved it.** It times a value from its *scheduled* last drop, so one that was put minutes late is overdue as soon as it exists.
We made the busiest owner fall behind on purpose, on two clusters of 30, for 100 s. With the benchmark as it is, 13 of 408 values counted as never freed. Timed from the actual put, where that was later, 2 of 383 still did, and a few more took about 20 s.
By reading, those are values that were put after the other workers had ended their loops, and had stopped dropping: the cluster had 4.5 million handles at that point of the hour. Neither fault is mended, and the hour has still to be made again.

## The second round

9fdc5f9 and 84e6679, in turn, with etcd. Runs of 20 s at full load. The raw link is the floor: a round trip of 1.5 to 4.3 ms, and 14 to 20 ms for the same two transfers of 1 MB on an idle cluster.
On four machines the load nearly fills their links, and the floor's own p99 shows it. Waits are p50 and p99, in ms.

| | exchange | loaded floor | any handoff | thousand handoffs a second | cores of all nodes |
| --- | --- | --- | --- | --- | --- |
| **4 machines of 8 cores**, `counts` | 45, 134; 74, 488; 46, 105 | 22, 118; 29, 4,044; 22, 134 | 8, 33; 13, 132; 9, 32 | 200; 197; 200 | 4.2 |
| 84e6679 | 68, 300; 70, 289; 66, 322 | 21, 220; 21, 216; 20, 186 | 13, 51; 13, 53; 13, 56 | 195 | 3.3 |
| aimed | 39, 105 | 21, 126 | 9, 33 | 200 | 4.3 |
| `ensemble` | 125, 316; 140, 332 | 23, 326; 29, 268 | 28, 109; 31, 103 | 200 | 3.5 |
| 84e6679, which missed its memory gate | 29,875, 62,761 | 19, 170 | 627, 8,672 | 72 | 3.3 |
| **60 machines of 2 cores**, `counts` | 32, 122 | 25, 79 | 1.9, 18 | 200 | 13.3 |
| 84e6679 | 27, 150 | 23, 111 | 19, 124 | 200 | 9.6 |
| aimed, [while its groups opened](../decisions/aimed-puts.md#opening-the-groups) | 24, 157 | 22, 51 | 2.2, 74 | 200 | 14.1 |
| `ensemble` | 47, 191 | 23, 90 | 2.2, 25 | 200 | 13.5 |

A first run on four machines (53, 187) is left out, because our script had hidden the command that follows frees.

**One machine lost at peak.** Of 60, the worst wait between the others was 230 ms. **Of four it was 37 s.** No promise broke, but every worker stood still until the expulsion.
A link kept 4 MiB for a peer before it throttled the senders. Among 60 hosts that outlasts the 30 s, and among four it lasted about three. A worker with one thread that is throttled for one receiver has stopped for all.
A larger limit for every link would let a slow one put seconds of queue in front of its bookkeeping. So only the links to peers that don't answer get more, and they share 128 MiB.

With that (d85a9a7), nobody stood still, and the worst lateness of a send fell from 28 s to 1.5. **The worst exchange still waited 11 s,** and the p99 was 0.9 s. That was on four other machines, whose links were half as fast, and full even before the repair began: the floor's p99 was 2.5 s.
With no fault on those, the p99 was 1,585 and 1,018 ms, against 599 and 840 for 84e6679, and in the second pair we counted 17% more bytes on the links. Each node held about seven trials, which can't account for that, and [it was values sent ahead in vain](../decisions/four-hosts.md#the-bytes).

## The first round's last results

The fault check ran on `cd2211b`, the hour on `d6a9e72`, and the rest on `1ced004`.
Each machine has two cores and carries a sixtieth of the full load.

| | result | target |
| --- | --- | --- |
| [an hour on 60 machines](#one-hour-at-full-load), once | 199,698 handoffs a second, no error, memory gate passed | 200,000, to within 1% |
| its 1 MB exchange, p99 | 49.5 ms: 1.32 × the loaded floor, and 1.62 × the idle one | 2 × loaded, 3 × idle |
| its node memory | 97.8 bytes a handle at the end; **0.7 more than at minute 10** | 128, and flat |
| its node CPU; last drop to free at p99 | 0.166 of a core; 0.81 s | 0.2; 2 s |
| [faults on 60 machines](audit.md#sixty-machines), at that load, on four commits up to `8f04e34` | every promise held | all |
| [faults](#faults) on 8 machines, at that load | every promise held; two runs before, `3b8653e` **freed five values late** | all |
| [a machine lost at peak](#losing-a-machine-at-peak), of 24, once | the worst surviving wait was 419 ms | 1 s |
| [256 MB to 23 machines](#large-values-on-24-machines) | 1.43, 1.28, 1.15 × one transfer | 3 × |
| 2 GB put, as a share of a raw stream's speed | **0.53**, 1.18, 1.21 | 0.8 |
| 2 GB fetch, the same | 1.15, 1.21, 1.33 | 0.8 |
| same-host fetch, 2 GB against 1 MB | 0.94, **8.4**, 1.09 × (110 µs at worst) | 2 × |

## The set-up

Virtual machines with two AMD EPYC cores and 8 GB, Linux 6.18 or 7.3 and Python 3.11, each with one node at
its default settings and a cluster secret. A three-member etcd ran on three more machines.

The links are tunnels that use the machines' own cores. The best round trip of the slowest pair was
0.9 to 2.5 ms, and one TCP stream carried from 73 to 247 MB/s, depending on the pair. So a 1 MB
exchange takes about 20 ms here with no Moorings at all. **Read each wait beside the floor of the
same run**, which is plain sockets between the same machines. A slow link flatters that ratio: what
Moorings adds is 2 to 4 ms at the median, which would count for much more on a fast network.

**The machines of the runs on `1ced004` were worse**, so their figures can't be set beside the others. The round trip was 2.4 to 5.4 ms,
and Moorings added 3 to 10 ms at the median. Where we looked, the median machine had 1 to 3% of its time stolen and the worst 21 to 35%.
The hour, the fault check and the shorter runs went on side by side, each with machines and an etcd of its own, but perhaps on shared hosts.

## One hour at full load

`moorings bench counts --duration 3600 --sample-every 60`: 1,000 workers on 60 machines, with 3 million handles. It ran once on each of five commits, on
different machines. All held the rate, had no error and no unfinished exchange, and passed the memory gate. Nobody was expelled, and no node logged a warning in the last four.

| 1 MB on `d6a9e72`, in ms | p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- |
| direct (144,000) | 19.4 | 49.5 | 91 | 317 |
| its floor, under load | 16.5 | 37.5 | 58 | 241 |
| its floor, idle (1,200) | 15.2 | 30.6 | 48 | 57 |
| over three relays (144,000) | 26.5 | 58.6 | 103 | 552 |
| its floor, under load | 19.8 | 42.1 | 65 | 324 |

The raw link had a round trip of 1.2 ms before and 1.6 after, and one stream carried 180 MB/s (90 to 247). The median machine had 1.1% of its time stolen, and the worst 7%.
**The ratio to the loaded floor is worse than in the two hours before**, at 1.32 against 1.13 and 0.99. Minute by minute it was 1.1 to **2.3**. Our p99 followed the stolen time (a correlation of 0.8) more than
the floor's p99 (0.35), perhaps as the floor does not use every machine. No older build ran here. The fault check on 60 other machines ran beside part of the hour.
The later changes of the code, up to `afe53c6`, concern lost keepers, and have not run for an hour.

| 1 MB on `b112802`, in ms | p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- |
| direct (144,000) | 23.5 | 59.2 | 107 | 364 |
| its floor, under load | 20.4 | 52.5 | 95 | 267 |
| its floor, idle (1,200) | 22.0 | 33.2 | 72 | 83 |
| over three relays (144,000) | 30.6 | 68.3 | 118 | 699 |
| its floor, under load | 23.5 | 55.6 | 98 | 350 |

The raw link between neighbours had a round trip of 1.5 ms, and one stream carried 144 MB/s (74 to 284), about the same before and after. The median machine had 0.7% of its time stolen, and the worst 12%.
So these machines were slower than those of the hour before, below. **The ratios to the floor are worse too, and the nodes took a third more CPU.** No older build ran here, so we can't say how much of that is the code.
Minute by minute, the direct p99 was 0.9 to 1.6 times the floor's. A rehearsal of 60 s, on `c958611`, had 54.5 ms beside floors of 37.7 loaded and 32.3 idle.
The fault check ran beside part of the hour, on machines of its own.

| 1 MB on `535651b`, in ms | p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- |
| direct (144,000) | 16.4 | 37.8 | 106 | 909 |
| its floor, under load | 13.3 | 38.3 | 129 | 1,011 |
| its floor, idle (1,200) | 14.1 | 156 | 995 | 1,070 |
| over three relays (144,000) | 19.6 | 42.7 | 116 | 1,435 |
| its floor, under load | 15.4 | 41.2 | 140 | 967 |

The raw link between neighbours had a round trip of 0.9 ms, and one stream carried 219 MB/s (110 to 322), the same before and after. The median machine had 0.2% of its time stolen, and the worst 5.5%.
The idle floor's 30 s met a stall of a second, so its p99 would flatter us. A rehearsal of 10 s just before, on `86d0fcc`, had a p99 of 35.0 ms beside floors of 24.7 loaded and 21.6 idle.
Matching the floor's p99 means less than it seems: the floor uses eight fixed sets of machines, where one stall holds up all that follow, and the exchanges use all.

| earlier, in ms | `1ced004`: p50 | p99 | p99.9 | maximum | `5da8105`: p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| direct (144,000) | 25.6 | 216 | 1,273 | 16,093 | 21.4 | 49.2 | 84 | 497 |
| its floor, under load | 19.4 | 22,547 | 60,398 | 62,873 | 18.9 | 51.2 | 148 | 1,545 |
| its floor, idle (1,200) | 19.2 | 67.2 | 141 | 190 | 19.0 | 53.1 | 129 | 304 |
| over three relays (144,000) | 32.2 | 342 | 1,343 | 9,255 | 24.3 | 53.5 | 95 | 2,381 |
| its floor, under load | 24.4 | 22,567 | 60,395 | 62,865 | 21.1 | 54.5 | 149 | 1,474 |

**The hour on `1ced004` says little about the tail**, and the fall from its 216 ms is no credit to the code. Plain sockets fell up to a minute behind in that run,
and one machine had 21% of its time stolen, against 2.7% for the median.

| | cores a node | the busiest | messages and bytes a handoff | last drop to free: p99 | worst |
| --- | --- | --- | --- | --- | --- |
| `d6a9e72` | 0.166 | 0.27 | 0.078 and 14 | 0.81 s | 1.1 s |
| `b112802` | 0.164 | 0.24 | 0.078 and 14 | 0.80 s | 1.4 s |
| `535651b` | 0.122 | 0.18 | 0.078 and 14 | 0.83 s | 1.5 s |
| `1ced004` | 0.166 | 0.28 | 0.078 and 14 | 1.25 s | 6.5 s |
| `5da8105` | 0.117 | 0.18 | 0.078 and 15 | 0.81 s | 2.2 s |

### Whose stalls?

In the hour on `535651b` each machine also ran a small probe. Every second it noted the time stolen, how late it woke, and its worst plain round trip to a neighbour.

- Minute by minute, the direct p99 was 28 to 88 ms, and 0.56 to 1.67 times the floor's. The two rose together (a correlation of 0.8), and the worst minute was the same for both.
- 62 of the 288,000 exchanges took over 200 ms, and 177 of the floor's. Over 1 s, it was 2 and 1.
- Those two came in one second and through one machine, whose plain round trip then took 961 ms. The slowest direct exchange came within 0.2 s of the floor's slowest, and shared a machine with it.
- But only 21 of the 62 had a stall of 100 ms on one of their own workers' machines, where chance gives 6. The probe watches one link of each machine, and we don't know each value's backup.

So the worst stalls were the machines', and the tail is no longer than that of plain sockets. Two thirds of the lesser stalls are not accounted for.

### Is the memory flat?

| all 60 nodes, at minute | 1 | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `d6a9e72`: bytes a handle | 95.4 | 96.6 | 97.1 | 97.5 | 97.8 | 97.6 | 97.8 | 97.8 |
| private memory, MB | 393 | 396 | 398 | 399 | 400 | 399 | 399 | 399 |
| stores, MB | 11,952 | 11,902 | 12,238 | 12,063 | 12,081 | 12,091 | 11,790 | 12,019 |
| `b112802`: bytes a handle | 96.9 | 98.8 | 99.5 | 100.5 | 101.0 | 101.4 | 101.9 | 101.8 |
| private memory, MB | 371 | 376 | 378 | 381 | 383 | 383 | 385 | 385 |
| stores, MB | 11,826 | 11,970 | 12,364 | 11,831 | 11,952 | 11,915 | 12,397 | 12,273 |
| `535651b`: bytes a handle | 102.9 | 108.4 | 111.2 | 112.7 | 114.0 | 115.1 | 116.0 | 116.6 |
| private memory, MB | 396 | 412 | 420 | 424 | 428 | 431 | 434 | 436 |
| stores, MB | 11,799 | 12,256 | 12,025 | 12,174 | 11,985 | 12,250 | 12,044 | 12,078 |
| `1ced004`: bytes a handle | 105 | 112 | 115 | 118 | 120 | 122 | 123 | 123 |
| private memory, MB | 410 | 428 | 438 | 446 | 452 | 457 | 461 | 462 |
| `5da8105`: private memory, MB | 777 | 821 | 851 | 857 | 865 | 868 | 870 | 873 |

![The nodes' memory in each of four hour-long runs](../../bench/results/machines/memory.png)

The stores are flat. **On `d6a9e72`, private memory is flat to within 1% from minute 10, but a small rise can still be measured.** The median node gained 30 KB between minutes 10 and 60, against 116 KB on `b112802`,
250 on `535651b` and 400 on `1ced004`. Single nodes ranged from losing 64 KB to gaining 209.

One sample is good to about 0.2 bytes a handle, so the table hides the trend. The means of each ten minutes were 96.7, 97.4, 97.6, 97.7, 97.8 and 97.85, and a line through the last half hour rises 0.5 bytes an hour, against 1.7 on `b112802`.
If that went on, it would pass 128 bytes in two and a half days. It was still slowing: by the probe's samples of every second, the mean node gained 5 KB in the last 25 minutes, after 37 in the 25 before. We have not run for longer than an hour.

**The lower figure for each handle is no saving.** It counts growth since rest, and the 60 nodes at rest now take 120 MB in place of 94. In all, they ended 4% larger than on `b112802`.

We had first blamed [the pools of connections](bugs.md#pools-of-connections-only-ever-grew). Those are flat since `535651b`, at 237 to 240 open files a node, and were the lesser part.
[A profile](../decisions/bookkeeping-memory.md#why-it-still-crept) then found no leak, but the allocator's caches, tables that doubled late, and queues that stalls had swollen. `b112802` has the cures for those.
Most of what was left was [free space that glibc kept](../decisions/bookkeeping-memory.md#leaving-glibc), so `d6a9e72` uses jemalloc. We take the rest for the room that tables keep after their worst moment, as in the shorter runs, but the hour itself was not profiled.

`5da8105` ended at 261 bytes a handle, which is why the holder tables were [made denser](../decisions/bookkeeping-memory.md). The first step, `6ad4143`, ran the same
load for 90 s and had 138 bytes. Its direct p50 and p99 were 23.5 and 51.6 ms, beside a floor of 19.5 and 66.4. It cost more elsewhere:
0.144 of a core for each node, and 26 bytes a handoff, with its longer ids.

## How cost grows with the machines

`counts` for 30 s, with a sixtieth of the full load for each machine: 17 workers, 3,333 handoffs a
second and 50,000 handles. Puts and timed exchanges are scaled too, so a run on 8 machines times only
160 of each kind, and its p99 is nearly its maximum.
Waits are in ms, for the direct 1 MB exchange. Every run held its rate, had no error and passed the gate.

| machines | commit | p50 | floor's p50 | p99 | floor's p99, loaded | idle | cores a node | messages a handoff | bytes a handle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | `1ced004` | 21.7, 24.4, 23.8 | 19.1, 21.2, 20.8 | 47, 47, 46 | 39, 41, 48 | 49, 44, 44 | 0.134 | 0.016 | 80 to 81 |
| 24 | `1ced004`, following no frees | 23.8, 22.3, 21.7 | 17.7, 17.5, 16.9 | 66, 64, 72 | 55, 47, 52 | 51, 41, 46 | 0.138 | 0.035 | 90 to 91 |
| 24 | `1ced004` | 25.0, 27.9, 30.7 | 19.5, 20.1, 26.8 | 106, 114, 166 | 67, 71, 159 | 55, 52, 107 | 0.145 | 0.035 | 91 to 92 |
| 24 | `1ced004`, alternating with the next | 26.4, 29.5, 29.7 | 19.9, 21.8, 24.2 | 248, 324, 208 | 159, 284, 146 | 100, 110, 85 | 0.150 | 0.035 | 91 to 92 |
| 24 | `5da8105`, on the same machines | 27.8, 27.8, 27.6 | 19.0, 20.1, 21.0 | 203, 131, 197 | 174, 143, 194 | 115, 107, 104 | 0.143 | 0.035 | 155 to 157 |

On 24 machines the nodes' CPU was 70% above that of the earlier runs below, which looked like a regression. So the older build ran on the same machines,
and it cost nearly as much: the machines explain all but 5%. But **the newer build had the worse p99 in all three pairs**, at 1.1 to 1.6
times its loaded floor against 0.9 to 1.2. With 480 exchanges a run and a floor that swings twofold, we can't say whether that is the code.

Earlier, on quieter machines, where the baseline alternated with the newer build:

| machines | commit | p50 | floor's p50 | p99 | floor's p99, loaded | idle | cores a node | messages a handoff | bytes a handle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | `1f32ede`, the baseline | 16.2, 14.1, 14.3 | 12.2, 12.3, 12.2 | 91, 27, 36 | 25, 172, 32 | 25, 26, 26 | 0.090 | 0.016 | 106 to 110 |
| 8 | `5da8105` | 15.1, 14.9, 13.4 | 12.3, 12.3, 11.7 | 29, 32, 33 | 24, 24, 26 | 23, 23, 25 | 0.061 | 0.016 | 109 to 112 |
| 24 | `5da8105` | 19.5, 19.8, 20.8 | 17.2, 16.6, 17.2 | 37, 32, 39 | 29, 31, 28 | 28, 27, 73 | 0.084 | 0.035 | 156 to 159 |
| 60 | `5541dfa`, one run | 21.1 | 18.8 | 49 | 47 | 45 | 0.101 | 0.078 | 220 |

- The wait grows with the floor's, since more machines include slower pairs. The gap between the two
  medians does not grow.
- Bookkeeping messages grow with the peers, as each gets one batch a window. On this trend the limit
  of 0.1 a handoff would be passed at about 80 machines with this load for each.
- Memory for each handle missed its 128 bytes at 24 and 60 machines, until [the tables were made denser](../decisions/bookkeeping-memory.md).
- `5da8105` was no quicker than the baseline here. It used a third less CPU in the nodes, and
  the machines as a whole were busy for 2.5 cores instead of 4.3, since fewer packets cross the tunnels.
- Both Moorings and the floor met stalls of several hundred ms now and then. The worst were 860 ms
  for the baseline and 821 ms for the floor.

## Large values, on 24 machines

Three rounds each. Times are in seconds.

| commit | 256 MB to 23 machines at once | the slowest raw stream | ratio (at most 3) |
| --- | --- | --- | --- |
| `1f32ede`, where all pull from the keepers | 4.64, 4.69, 4.93 | 2.93, 2.67, 2.90 | 1.58, 1.75, 1.70 |
| `5da8105`, where they [pass it on](../decisions/broadcast.md) | 3.22, 3.68, 3.17 | 2.91, 3.66, 2.90 | 1.10, 1.00, 1.09 |
| `6ad4143`, the same | 4.13, 3.50, 3.05 | 2.95, 2.72, 3.01 | 1.40, 1.28, 1.01 |
| `1ced004` | 5.54, 6.21, 4.02 | 3.86, 4.85, 3.50 | 1.43, 1.28, 1.15 |

The baseline met the target too, because the tunnels limit each pair more than each sender.

| 2 GB, as a share of a raw stream's speed (at least 0.8) | `5da8105` | `6ad4143` | `1ced004` |
| --- | --- | --- | --- |
| put | 0.71, 0.40, 0.78 | 0.61, 0.67, 0.74 | 0.53, 1.18, 1.21 |
| fetch | 0.49, 0.47, 0.50 | 1.04, 0.83, 1.25 | 1.15, 1.21, 1.33 |

The fetch did not get faster between the first two: it took 17 to 26 s in both. The benchmark had compared the slower of two
hosts' fetches with a stream to the first, whose link was twice as fast. It now uses the stream to the
same host. **The put missed its target in seven rounds of nine.** It is still compared with the stream to one
host, which need not be its backup, so neither the misses nor the two passes say much.
A fetch on the same host took 14 to 110 µs for 2 GB and 13 to 79 µs for 1 MB, which was over the
factor of 2 in four rounds of nine.

## Losing a machine at peak

The machine with the busiest owner was destroyed about 20 s into a 60 s run. No exchange between
surviving hosts may wait over 1 s.

| machines | commit | worst surviving wait, ms | direct p99 | floor's p99 | memory gate |
| --- | --- | --- | --- | --- | --- |
| 24 | `1330123` | 172 | 34 | 29 | **missed**: 81 values left |
| 23 | `1330123` | 170 | 34 | 30 | **missed**: 67 values left |
| 24 | `f53d7b3`, three runs | 88, 167, 160 | 38, 49, 35 | 31, 44, 36 | passed |
| 60 | `6ad4143`, one run | 168 | 52 | 64 | passed |
| 24 | `1ced004`, one run on the worse machines | 419 | 209 | 81 | passed |

The only errors were `PeerGone`, for the dead workers. Handoffs fell with the lost host's puts
and handles, by an eighth on 24 machines and by 8% on 60. Until the expulsion the stores grew to about
a quarter above their usual size, and some frees waited over 20 s, as promise 5 allows.

The two misses looked like a leak. `moorings why` showed that each value had one holder, a live
worker. Once a host had been expelled, `flush` raised `PeerGone` at once and for ever, and waited for
nobody. So a few messages arrived after their receivers had dropped everything. `b1bd045`
makes the next flush wait for those who are left, and the benchmark now flushes again.

## Faults

`moorings check load` ran on 8 machines with seed 1, for 790 s, and from run 7 for 870 s. From run 4 it offered each machine its share of the full load:
`--workers 136 --puts 61.33 --handoffs 6667 --handles 440000 --forwards 26667`. Runs 1 to 3 had 64 workers, 80 puts and 4,000 relay hops a
second, and no crowd. Besides the workers' own crashes, pauses and a busy spell, it met these in turn:

| fault | how long |
| --- | --- |
| one machine cut off from all, etcd too; then two together | 12 s; 45 s |
| one that nobody can hear; one that hears no other node | 15 s; 40 s |
| two that can't reach each other | 18 s |
| power lost, and back soon; and late | 6 s; 45 s |
| a machine frozen | 25 s; 40 s |
| clocks an hour ahead and an hour behind; etcd's ten minutes ahead | 45 s; 10 s |
| etcd's leader killed; power lost on all three members | 20 s; 60 s |
| a machine destroyed, and replaced by an empty one | about 45 s; from run 7, 50 to 110 s |
| from run 7: the eighth machine joins under load | |
| from run 7: one drained, and stopped as another is killed; two drained at once, and stopped together | 8 s each |

The doomed machine was frozen about 2 s before it was destroyed, to copy its record off.

| run | commit | puts | fetches | messages | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | `5da8105` | 60,115 | 101,740 | 2.5 million | **promise 5 broken 69 times**; the rest held |
| 2 | `1330123` | 59,675 | 100,647 | 2.5 million | clean |
| 3 | `6ad4143` | 58,727 | 99,312 | 2.5 million | **promise 3 broken once**; the same record is clean by the judge of `b7bdb08` |
| 4 | `c1c179d` | 93,100 | 126,320 | 18.8 million | clean |
| 5 | `1ced004` | 93,933 | 126,908 | 18.9 million | clean |
| 6 | `30f5ce4` | 93,424 | 127,130 | 18.8 million | clean |
| 7 | `8ad7c2a` | 101,926 | 136,251 | 20.0 million | clean, but no value lost both its hosts |
| 8 | `3b8653e` | 102,487 | 136,884 | 20.1 million | **[promise 5 broken 5 times](#a-ticket-that-timed-out-held-its-value)**; the rest held |
| 9 | `125cf00` | 102,273 | 136,412 | 20.1 million | clean |
| 10 | `cd2211b` | 102,201 | 136,060 | 20.0 million | clean |

In runs 4 to 6 the median second had 20,500 forwards and about 310,000 handles, which is 77% and 70% of what was offered, presumably as an expelled
worker's handles are gone, and the crowd takes 65 s to grow again. Each run had 52 expulsions, and 94 to 115 fetches raised `ValueLost`. All of those
fell in the 15 s when the two machines that were cut off together had been expelled and were not yet back, as promise 1 allows.

Runs 7 to 10 had 120 expulsions each, and about 20,000 forwards and 305,000 handles in the median second. Run 7 had no `ValueLost` at all. By the order in which the machines
had joined, the two that were cut off together shared no value. So from run 8 those two start 2 s before the others, which a second reader accepted. Runs 8 and 9 then had 153 and 198, all for
their values, from 31 s into the cut until 0.4 s after it.

All runs had the same seed. The first run's 69 violations were two mistakes of the judge, which one machine had
not shown. The first guess, that etcd's outage had delayed the frees, was wrong.

- **One value** lay two deep in a nest whose outermost value was really held. The judge ordered nests
  by birth, and clocks a few milliseconds apart had reversed that order.
- **68 relays** were waiting for a worker that held the GIL when its machine lost power. A busy spell
  was recorded only at its end, so the judge knew of no holder.

With both mended, and the start of that spell added to a copy of the record from the seed's plan, the
first record is clean too. A [second reader](test-changes.md) checked both changes.

The third run's violation was a reusable ticket that raised `HandleExpired` 7 ms before its maker
cancelled it, by the judge's clock. But those two machines' clocks drifted apart by 29 parts in a
million, and the judge used one offset for the whole run, 94 ms. Messages in the same seconds bound
it between 82.6 and 83.9 ms, so the load began at least 0.6 ms *after* the cancel had returned.
`b7bdb08` fits a line to the offsets instead, and adds no allowance. The run was not repeated. The
first two records were judged again too, and their verdicts did not change.

A [stricter judge](test-changes.md#the-checks-judge-made-stricter-by-a-third-auditor) later found one wait in run 3 that outlasted its cut by 10 s, and nothing in runs 5 and 6.

Not tried here: packet loss, added delay, a small MTU, and etcd with TLS. [The audit](audit.md#sixty-machines) has the same check on 60 machines.

### A ticket that timed out held its value

In run 8, three seconds after one machine stopped hearing the other nodes, two workers elsewhere each put a nest and asked for an open ticket of it, with a `ttl` of 6 s.
Both calls timed out after 10 s, and the workers dropped their handles. All five values were still listed 25 s later, and were gone as soon as the cut healed.
The deaf machine had never kept or held any of them. It could still reach etcd, so it was not expelled.

This is the system's fault, and one fault shows it on one machine. Pause one node of four. On another, make an open ticket of a container that the paused one does not keep, let that time out, and drop the container.
It is still listed 19 s later, held by the worker and the ticket, and is freed when the node resumes. So the paused node must be the ticket's witness,
and the abandoned call is undone only once it answers. `30f5ce4` and `8ad7c2a` do the same, so their clean runs had been lucky. Nothing is lost, and the run was not repeated on that commit.

[`125cf00` mends it](bugs.md#a-ticket-that-timed-out-held-its-value), and passes that probe. Run 9 had the same seed, faults, judge and order of joining, and met the case again:
two such calls timed out during the same cut. Their containers were last listed about 2 s later, with 25 s of the cut still to go.

## Surprises

- Two cores were enough. The fear was that 3,333 small packets a second would use them up in the
  tunnels. At full load a machine was busy for 0.55 to 0.7 of a core.
- The load hardly moves the floor: the tail belongs to the slowest pairs of machines.
- The bugs that real machines found were mostly in the measuring: three in the judge, and two in the
  benchmark. They had assumed one clock, equal links, or that a process lives to write its record.
- With no `moorings` command beside the interpreter, the benchmark's threads that follow values to their free all died, and it
  still printed "gate passed", from the stores at the end alone. Such a value now fails the gate. That spoiled three runs on 24 machines, a rehearsal
  on 60 and a first start of the hour, which was stopped after three minutes. A first start of `sizes` was stopped with it.
