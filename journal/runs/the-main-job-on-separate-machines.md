---
topic: The exchange, and scale
summary: "On sixty machines an exchange takes twice its limit, and slow machines make its p99. Stepping ranks match sockets with 1 MB, and with standing connections at 64 KB too."
---

# The main job on separate machines

## The questions

**1. With a machine for each host, how far is the main job from its limit, where does its time go, and have the fixes since ac44cf98 cost it anything?**
On one machine the load overfills 32 cores, so its wait is the queue for a core. [The last run on sixty machines](where-the-time-goes.md) is of 4bd7be30, and no two builds with pushes have run there in turn.
The smallest cluster that answers it is the main job's own: 1,000 workers on 60 machines. Each has 4 cores, since the tunnels that link them take one.

**2. Do stepping ranks whose consumers change look on real links as they do on loopback?** There they take about twice as long as plain sockets, and most of that is hops between threads.
On a link whose round trip is 2 ms, what counts may be the number of trips in series. Four machines answer it, as `bound` has four hosts. Sixteen of the sixty stay for it, as four groups, so that no one machine decides the answer.

**3. Where does the time go after the changes for stepping ranks, and do standing connections gain 15% by themselves on real links?** They stay only if they do.
On one machine the main job waits for cores, and no link is ever full, so neither can be read there. Three builds take turns in rotating order, three times: ac44cf98, 90fb543c, and the same without standing connections.
It needs the same sixty machines for `counts`, and sixteen for `bound`. Those sixteen are others this time, so that both loads can run at once.

## The answers

1. **The typical exchange takes twice its limit, and 1.45 times what plain sockets take beside it.** Nearly nine tenths of it is in two transfers, while over half of the cores are idle. The p99 is 13 times the limit, and belongs to machines whose cores were stolen.
   The two builds can't be told apart by their p99. 7cc7b854's median was 12% longer, but that of sockets beside it was 10% longer too, so a cost of a few percent is neither shown nor ruled out.
2. **With 1 MB they do not.** The links are full, and the store's median equals that of sockets. **With 64 KB they do:** the store takes 1.7 times as long as sockets, and its p99 is twice theirs.
3. **The changes leave the main job as it was, and bring ranks with 64 KB level with sockets.** 90fb543c's typical exchange takes 1.8 times its limit and 1.4 times what sockets take, and the three builds can't be told apart.
   **Standing connections by themselves take over a third off the p99 of ranks with 64 KB,** and 10 to 20% off their typical and lost times. With 1 MB they probably gain about a tenth, and for the main job nothing that shows. [The third section](#3-after-the-changes) has those runs.

For the first two questions, both builds have LTO, and one benchmark drove them through `bench/machines.py` and `bench/any_build.py`. Each run's figures are in [`7cc7b854-beside-ac44cf98.json`](../../bench/results/machines/7cc7b854-beside-ac44cf98.json).
The machines are virtual, with AMD EPYC cores, and differ in speed. Their links are tunnels that use their own cores, with packets of up to 60,000 bytes. They were three times as quick as in the earlier runs, so the times don't compare with those.

We timed the links first, and replaced four machines that lost 16 to 32% of their time to their hosts, and carried about a third of what the others did. That helped little, since the stolen time wandered from machine to machine within minutes.

## 1. The main job

This is `counts` for 45 s, with 4 GiB for each node. ac44cf98 ran first in each of three pairs, and a run times 1,800 direct exchanges. Every run held the rate, had no error and passed the memory gate.

**How the limit is counted.** A round trip took 1.4 ms, and one stream carried 222 MB/s, at the median of machines and runs. So 1 MB takes 4.7 ms.
A put needs that and a round trip, for the backup's answer. The handle needs half a round trip, and the bytes could follow it unasked. With the check, that makes 11.6 ms. Plain sockets on the idle machines took 11.2 to 13.4.

| 7cc7b854, all three runs, ms | limit | typical | p90 | p99 | the last | mean of the quickest 90% | mean of the slowest 1% | ac44cf98: typical, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the producer starts | 0 | 0.22 | 0.7 | 7.9 | 125 | 0.4 | 15 | 0.21, 5.1 |
| `put` | 6.1 | 10.3 | 26.3 | 86 | 406 | 11.7 | 112 | 9.5, 86 |
| the handle travels | 0.7 | 1.5 | 4.9 | 22 | 163 | 2.1 | 22 | 1.4, 22 |
| `fetch` | 4.7 | 8.3 | 22.4 | 74 | 330 | 9.4 | 76 | 7.7, 63 |
| the check | 0.1 | 0.28 | 0.8 | 4.5 | 32 | 0.4 | 2 | 0.27, 4.1 |
| **all** | **11.6** | **23.0** | **54.3** | **152** | **483** | **24.0** | **227** | **20.6, 149** |
| plain sockets beside the load | | 15.8 | 32.7 | 60 | 138 | | 78 | 14.4, 71 |

| every run, in order | typical, ms | p99 | the last | sockets beside it: typical, p99 | through three relays: p99 | handoffs a second | the nodes' cores | stolen: in all, and from the worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 20.0 | 75 | 231 | 14.9, 58 | 91 | 199,906 | 22.6 | 4.8%, 29% |
| 7cc7b854 | 22.4 | 121 | 279 | 16.6, 57 | 124 | 199,995 | 21.6 | 6.4%, 27% |
| ac44cf98 | 22.0 | 120 | 451 | 15.5, 76 | 160 | 199,914 | 21.4 | 7.0%, 39% |
| 7cc7b854 | 21.9 | 162 | 311 | 13.9, 52 | 195 | 199,918 | 21.6 | 7.1%, 39% |
| ac44cf98 | 19.8 | **219** | 571 | 12.8, 78 | 218 | 199,471 | 20.8 | 7.1%, 63% |
| 7cc7b854 | 24.7 | **193** | 483 | 17.3, 71 | 220 | 199,980 | 20.9 | 8.9%, 60% |

By the median run, 7cc7b854's p99 is the worse, at 162 ms against 120. But the stolen time rose through the series, and that build always ran second. The next series should change the order from pair to pair.

### Computing, sending and waiting

Among the quickest 90% of 7cc7b854's exchanges, 49% of the time was in `put`, 39% in `fetch`, 9% in the handle's travel, and 3% in the start and the check. The load has no end that some machines reach first, so the shares below are of all the timed seconds.

| share of all cores' time | programs | kernel and interrupts, which is mostly sending | disk | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| ac44cf98 | 13.6% | 23.6% | 0 | 6.3% | 56.6% |
| 7cc7b854 | 13.7% | 23.5% | 0 | 7.5% | 55.4% |

Of the 89 busy cores, the nodes had 21 and the workers 21. The tunnels probably had most of the rest. A machine sent 10 MB a second, which is under 5% of its link.
So neither the cores nor the links are full, and an exchange waits for two transfers in series. Even so, 5 of the 60 loops and 23 workers were waiting for a core at any moment.

**Over a quarter of the nodes' CPU goes to the benchmark's own questions.** Each node opened 75 to 120 connections a second, and we first took those for transfers that found no open one. They come from `moorings why`, with which the benchmark follows values until they are freed, and which calls every host.
One more run of 7cc7b854, with `--watch-rate 0`, opened 0.9 a second, and its nodes took 15.6 cores in place of 21.4. Of those, the loops had 14.4 and the transfers 0.8.
Its exchanges took 19.9 ms with a p99 of 121, beside 15.3 and 66 for sockets. That run is no result, since it checks less. As it started, one node also warned that it could not reach another directly, and we did not find out why.

### Why the last were last

**They had a slow machine at one end.** Of 7cc7b854's slowest 1%, 87% had a producer or a consumer on a machine that lost over 15% of its time. Of all its exchanges, 28% had. For ac44cf98 those shares are 85% and 18%.

| time stolen from the worse end | 7cc7b854: count, typical, p99 | ac44cf98 | sockets beside 7cc7b854 | beside ac44cf98 |
| --- | --- | --- | --- | --- |
| under 2% | 588, 16.5, 67 | 776, 15.6, 58 | 900, 11.8, 37 | 900, 11.9, 37 |
| 2 to 5% | 1,259, 19.1, 74 | 1,522, 17.6, 60 | 1,350, 14.4, 47 | 1,800, 13.7, 61 |
| 5 to 15% | 2,025, 22.4, 100 | 2,113, 21.8, 80 | 2,025, 18.0, 69 | 1,575, 13.8, 58 |
| 15 to 30% | 1,244, 31.2, 159 | 708, 32.0, 144 | 1,125, 18.7, 63 | 900, 21.2, 76 |
| over 30% | 284, 55.2, 415 | 281, 69.5, 332 | none | 225, 40.0, 100 |

- The sockets' eight lanes have their ends on only 16 machines, and mostly missed the worst ones. So our p99, at 2.1 to 2.5 times theirs, is partly the luck of where they lay. Between quiet machines it is 1.6 to 1.8 times theirs, and the median 1.3 to 1.4 times.
- The table leaves out the backup's machine, which we did not record. That may be why 7cc7b854, which ran among more slow machines, has the worse p99 in every row. It may also be the build.
- The busiest owner's machine lost 26 to 39% in the last five runs. Its blocking puts seem to have fallen behind, since the p99 of the load's own puts rose from 28 ms to between 0.2 and 4.9 s. The rate still held.

**Idle connections probably explain about half of the gap to sockets between quiet machines,** which is 4 to 5 ms. A lane of sockets sends to the same peer ten times a second, whereas a node's connections for long values had typically been idle for 2.6 s.
So we timed 1 MB and a byte of answer over plain sockets, on sixteen idle machines. To one peer, ten times a second, it typically took 5.7 ms, and to fifteen peers in turn 6.9. The first megabyte of a new connection took 12.8. Cubic in place of Reno changed those by 0.2 ms at most, for connections in use.

## 2. Stepping ranks

This is `bound --duration 4 --warm-up 0.5`, with changing consumers, on groups of four machines with four ranks each. Two groups exchanged 1 MB and two 64 KB, and each ran both builds in turn three times. A run has 80 timed steps in each way. All passed the gate.

**How the limit is counted.** In a step in which all ranks give, a host sends four values to backups and four to consumers. With 1 MB that takes 47 ms on a group's slowest link, which carried 177 MB/s. With 64 KB it takes 2.8 ms, and one and a half round trips make it 5.

| median of six runs, and their range; ms | typical | p99 | lost in a step | typical over sockets | lost over sockets |
| --- | --- | --- | --- | --- | --- |
| **1 MB:** sockets, beside 7cc7b854 | 27.8 (27.5 to 36.2) | 235 (228 to 253) | 56 (51 to 89) | | |
| 7cc7b854 | 28.4 (27.0 to 32.0) | 257 (236 to 282) | 68 (59 to 89) | **0.98** (0.88 to 1.02) | 1.17 (1.00 to 1.47) |
| ac44cf98 | 28.9 (24.8 to 30.8) | 246 (68 to 298) | 66 (49 to 72) | 0.93 (0.85 to 1.14) | 1.22 (0.94 to 1.47) |
| **64 KB:** sockets, beside 7cc7b854 | 5.6 (4.7 to 7.8) | 17 (13 to 24) | 16 (13 to 27) | | |
| 7cc7b854 | 9.1 (8.5 to 11.0) | 32 (26 to 37) | 25 (23 to 30) | **1.70** (1.19 to 1.82) | 1.67 (0.94 to 1.74) |
| ac44cf98 | 9.7 (7.9 to 10.8) | 32 (27 to 37) | 27 (22 to 30) | 1.64 (1.53 to 1.80) | 1.72 (1.53 to 1.91) |

A step with no exchange lost 9 ms, since the machines meet over TCP at its end. The nodes took 4.7 ms of CPU for an exchange of 1 MB, and 2.0 for one of 64 KB.

| 7cc7b854: ms until half, 90% and all of the ranks had, in the median step in which all give | 1 MB | 64 KB |
| --- | --- | --- |
| saved their values | 17.9, 29.9, 47.2 | 4.3, 13.6, 19.4 |
| received their handles | 23.3, 43.1, 49.8 | 8.8, 18.7, 21.2 |
| fetched and checked | 31.1, 51.6, 59.9 | 10.3, 19.6, 22.6 |
| the same over sockets | 30.0, 43.1, 48.9 | 5.7, 10.0, 11.8 |
| the limit, for all | 47 | 5 |

With 1 MB the last rank is within 1.3 times the limit. The p99 of about a quarter of a second is the links', since sockets have it too. It looks like TCP's wait of 200 ms for a lost packet, but we did not check that.
With 64 KB the long tail is in the put, whose last takes 19 ms where the typical one takes 4. Our guess is that the nodes' threads and the tunnels wait behind ranks that already compute. We did not trace it.

## 3. After the changes

The builds are ac44cf98, 90fb543c, and the same without standing connections, which the tables call "without". All have LTO, and the same benchmark drove them. Each run's figures are in [`90fb543c-beside-ac44cf98.json`](../../bench/results/machines/90fb543c-beside-ac44cf98.json).
The last build also has the fix of bug 6471, which changes when a rank that is bound to a core yields. We call that the second yield, and tell it apart below.

These were other machines, with slower links, so the times don't compare with those above. We timed the links first, and replaced the two machines that lost the most time, 33% and 19%. We did not time their successors apart from the runs, and kept a few whose links carried under half of the median.

### The main job

The load is as above. Every run held the rate, had no error and passed the memory gate. A round trip took 1.6 ms and one stream carried 162 MB/s, so the limit is 15.5 ms. Plain sockets on the idle machines took 15.7 to 23.6.

| 90fb543c, all three runs, ms | limit | typical | p90 | p99 | the last | mean of the quickest 90% | mean of the slowest 1% | without: typical, p99 | ac44cf98: typical, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the producer starts | 0 | 0.21 | 0.6 | 4.1 | 81 | 0.3 | 4 | 0.22, 6.5 | 0.21, 3.8 |
| `put` | 8.1 | 12.0 | 28.8 | 80 | 469 | 13.5 | 88 | 13.5, 112 | 12.6, 82 |
| the handle travels | 0.8 | 1.4 | 4.2 | 16 | 142 | 1.8 | 15 | 1.5, 20 | 1.4, 18 |
| `fetch` | 6.5 | 11.9 | 28.1 | 74 | 186 | 12.9 | 81 | 12.0, 74 | 11.7, 74 |
| the check | 0.1 | 0.26 | 0.7 | 3.2 | 17 | 0.4 | 1 | 0.27, 3.7 | 0.26, 4.0 |
| **all** | **15.5** | **28.2** | **59.7** | **143** | **501** | **28.9** | **189** | **30.3, 172** | **28.8, 152** |
| plain sockets beside the load | | 20.4 | 46.5 | 100 | 304 | | 138 | 24.0, 122 | 20.7, 111 |

| every run, in order | typical, ms | p99 | the last | sockets beside it: typical, p99 | through three relays: p99 | handoffs a second | the nodes' cores | stolen: in all, and from the worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 30.3 | 128 | 296 | 21.6, 95 | 131 | 199,832 | 21.9 | 7.3%, 37% |
| 90fb543c | 31.9 | 171 | 501 | 21.9, 111 | 179 | 199,871 | 20.4 | 8.3%, 48% |
| without | 33.1 | 145 | 388 | 24.6, 117 | 180 | 199,895 | 20.7 | 8.5%, 45% |
| 90fb543c | 29.4 | 144 | 308 | 20.0, 79 | 160 | 199,979 | 20.5 | 6.8%, 40% |
| without | 29.0 | 129 | 228 | 21.5, 94 | 157 | 199,798 | 21.9 | 6.5%, 41% |
| ac44cf98 | 29.8 | 181 | 340 | 21.8, 153 | 220 | 200,031 | 21.1 | 6.7%, 49% |
| without | 29.1 | 219 | 814 | 26.4, 136 | 233 | 200,039 | 20.5 | 6.7%, 52% |
| ac44cf98 | 26.4 | 138 | 317 | 18.8, 93 | 128 | 199,675 | 21.2 | 4.7%, 38% |
| 90fb543c | 24.1 | 100 | 185 | 18.9, 117 | 110 | 199,874 | 20.2 | 3.7%, 32% |

| share of all cores' time | programs | kernel and interrupts, which is mostly sending | disk | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| ac44cf98 | 13.6% | 24.1% | 0 | 6.2% | 56.1% |
| 90fb543c | 13.3% | 23.5% | 0 | 6.3% | 57.0% |
| without | 13.5% | 23.8% | 0 | 7.2% | 55.4% |

Among the quickest 90% of 90fb543c's exchanges, 47% of the time was in `put`, 45% in `fetch`, 6% in the handle's travel, and 2% in the start and the check. So the time goes where it went.

**The last again had a slow machine at one end.** Of 90fb543c's slowest 1%, 94% had an end that lost over 15% of its time, against 23% of all its exchanges. Its best run was also the one with the least stolen time. Between like machines the three builds are close.

| time stolen from the worse end | 90fb543c: count, typical, p99 | without | ac44cf98 | sockets beside 90fb543c |
| --- | --- | --- | --- | --- |
| under 2% | 895, 21.6, 63 | 628, 21.5, 61 | 935, 20.5, 61 | 1,125, 17.2, 64 |
| 2 to 5% | 1,678, 24.3, 73 | 1,464, 24.8, 89 | 1,660, 25.7, 82 | 1,800, 20.0, 118 |
| 5 to 15% | 1,601, 29.5, 105 | 1,891, 30.7, 101 | 1,545, 28.7, 94 | 1,350, 19.5, 93 |
| 15 to 30% | 750, 35.8, 152 | 789, 37.8, 167 | 863, 40.0, 131 | 900, 21.7, 62 |
| over 30% | 476, 61.1, 232 | 628, 64.3, 328 | 397, 66.1, 297 | 225, 48.0, 150 |

### Stepping ranks

The load and the groups are as above, and all 76 runs passed the gate. A step with no exchange lost 8 to 11 ms.

| median of six runs, and their range; ms | typical | p99 | lost in a step | typical over sockets | lost over sockets |
| --- | --- | --- | --- | --- | --- |
| **1 MB:** sockets, beside 90fb543c | 47.8 (35.9 to 50.3) | 237 (120 to 263) | 76 (70 to 89) |  |  |
| 90fb543c | 35.8 (29.4 to 41.0) | 120 (92 to 289) | 73 (58 to 89) | 0.81 (0.73 to 0.90) | 0.93 (0.83 to 1.02) |
| without | 38.8 (36.0 to 51.6) | 262 (169 to 316) | 86 (75 to 107) | 0.92 (0.70 to 1.00) | 1.08 (0.91 to 1.36) |
| ac44cf98 | 40.1 (38.3 to 53.5) | 278 (111 to 293) | 89 (73 to 126) | 0.90 (0.70 to 1.19) | 1.08 (0.99 to 1.47) |
| **64 KB:** sockets, beside 90fb543c | 6.3 (5.5 to 7.2) | 17 (16 to 40) | 17 (15 to 20) |  |  |
| 90fb543c | 6.4 (5.7 to 7.3) | 17 (14 to 22) | 17 (15 to 22) | 1.02 (0.97 to 1.11) | 1.02 (0.92 to 1.20) |
| without | 8.4 (7.0 to 10.0) | 28 (26 to 41) | 24 (20 to 31) | 1.21 (1.14 to 1.35) | 1.31 (1.15 to 1.54) |
| ac44cf98 | 10.0 (8.5 to 11.8) | 33 (24 to 55) | 28 (21 to 35) | 1.58 (1.48 to 1.63) | 1.53 (1.46 to 1.67) |

| ms until half, 90% and all of the ranks had, in the median step in which all give | 1 MB: 90fb543c | without | ac44cf98 | 64 KB: 90fb543c | without | ac44cf98 |
| --- | --- | --- | --- | --- | --- | --- |
| saved their values | 22, 32, 43 | 23, 43, 63 | 25, 44, 62 | 4.0, 5.6, 6.5 | 4.8, 8.2, 12.5 | 4.7, 14.8, 19.6 |
| received their handles | 28, 42, 47 | 32, 55, 66 | 33, 57, 64 | 5.7, 8.8, 10.7 | 7.4, 12.5, 15.6 | 8.9, 18.4, 21.8 |
| fetched and checked | 40, 60, 69 | 43, 70, 85 | 44, 70, 83 | 6.3, 9.8, 11.9 | 8.5, 14.0, 18.5 | 10.6, 19.9, 23.6 |
| the same over sockets | 51, 71, 81 | 45, 67, 76 | 48, 67, 76 | 6.3, 10.5, 12.6 | 6.9, 10.6, 12.4 | 6.2, 10.6, 12.1 |

With 64 KB the put's long tail is gone from 90fb543c, and about half of it remains without standing connections. Counted as above, the limit for all is 8 ms.
With 1 MB that count gives 110 ms, which every way beat, so one stream understates what these links carry. All three builds typically beat the sockets there, and we did not find out why. The p99 is near 100 ms or near 250, for sockets too, so it tells no builds apart.

**What standing connections gain by themselves.** The second yield might have made the difference above. So we ran each node with each client library, whose only difference in behaviour is the yield, on the same groups. That made six runs each with 64 KB, and four with 1 MB.

| with and without standing connections; median and range, ms | typical | p99 | lost in a step | typical over sockets | lost over sockets |
| --- | --- | --- | --- | --- | --- |
| **1 MB,** first yield: with | 35.4 (29.5 to 43.8) | 263 (176 to 285) | 77 (67 to 101) | 0.86 (0.76 to 0.92) | 1.08 (0.99 to 1.16) |
| first yield: without | 37.9 (33.5 to 54.2) | 233 (185 to 269) | 87 (75 to 114) | 0.94 (0.83 to 1.07) | 1.27 (0.98 to 1.40) |
| second yield: with | 36.6 (30.6 to 41.6) | 100 (77 to 232) | 69 (55 to 92) | 0.79 (0.77 to 0.90) | 0.84 (0.75 to 1.00) |
| second yield: without | 40.8 (32.1 to 47.2) | 158 (95 to 266) | 86 (63 to 115) | 0.92 (0.83 to 1.01) | 1.11 (0.92 to 1.37) |
| **64 KB,** first yield: with | 6.2 (5.8 to 8.8) | 18 (14 to 24) | 19 (15 to 27) | 1.02 (0.91 to 1.10) | 1.13 (0.96 to 1.22) |
| first yield: without | 7.3 (6.6 to 8.0) | 27 (21 to 46) | 21 (16 to 28) | 1.14 (1.06 to 1.28) | 1.24 (1.05 to 1.49) |
| second yield: with | 6.4 (5.6 to 6.8) | 17 (14 to 23) | 17 (14 to 20) | 1.05 (0.98 to 1.17) | 1.06 (1.01 to 1.26) |
| second yield: without | 7.2 (6.7 to 8.3) | 31 (21 to 53) | 21 (18 to 27) | 1.19 (0.98 to 1.34) | 1.29 (1.05 to 1.46) |

With 64 KB they take 34 and 45% off the p99, and won all twelve pairs of runs on it. They take 15 and 11% off the typical time, and 10 and 20% off the lost time. That is less than the first table shows, where it is 24 and 28%.
With 1 MB they take 6 and 10% off the typical time, and 11 and 20% off the lost time, but the ranges overlap widely. The two yields can't be told apart.

## What follows

- For the main job on the first machines, plain sockets are 7 ms quicker than the typical 23, and that is about what a quicker store could win. The p99 is that of the slowest machines, and nothing that a store does can hurry a producer or a consumer.
- Fewer hops and less CPU will hardly show with 1 MB on links of 2 Gbit/s, and a value that is sent twice will. They did show with 64 KB, and should on links as quick as loopback, which we have not tried.

The first two questions took 81 core-hours, and the third 112.
