---
topic: The exchange, and scale
summary: "Every run of 58809d91 beside three older builds and its peers, and ten minutes at full load, whose memory was not flat."
---

# The final figures

These are all the runs behind [the page on performance](../../docs/reference/performance.md). They are of 58809d91, built by `make build`, on two fresh virtual machines with 32 AMD EPYC cores. The second had the runs from [the other loads](#the-other-loads) on. The product's code did not change afterwards.
The order of the runs was fixed beforehand, and none was repeated or left out. One run of 2 s warmed each machine first.

*Stolen* is the time for which the machine's host kept its cores waiting, over the whole command, and then as a share of the timed part. We had settled beforehand that a run with over 100 s is discounted. Those are in brackets.

**The benchmark could no longer drive any older build.** Two of its new loads named the types of streams in their annotations, so importing it failed. That was mended before these runs. The test of `any_build.py` uses today's library, and so could not notice.

## Four builds in turn

This is `bench/any_build.py counts`, in the order run. Waits are the p50, p99 and maximum in ms. No run had an error, and all passed the memory gate.

| 60 nodes, 15 s | handoffs a second | direct | through three relays | plain sockets beside it | cores: nodes, workers, all | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 58809d91 | 199,635 | 18.3, 42.4, 50.1 | 34.2, 77.5, 91.7 | 7.5, 22.8, 44.6 | 13.1, 16.0, 30.1 | 17 s, 3.0% |
| f7ed91f | 199,848 | 14.6, 37.7, 64.8 | 21.0, 64.5, 93.6 | 3.4, 7.9, 9.6 | 13.9, 14.7, 28.9 | 1 s, 0.1% |
| 8aeee3aa | **190,865** | 40.2, 187, 13,203 | 53.2, 187, 239 | 15.8, 47.4, 59.4 | 12.8, 18.0, 31.7 | 0 |
| 1f32ede | 200,014 | 9.1, 17.3, 28.9 | 11.3, 22.3, 41.8 | 2.6, 5.4, 12.5 | 13.1, 15.1, 28.2 | 0 |
| f7ed91f | 199,734 | 14.2, 41.9, 56.3 | 20.0, 52.8, 83.3 | 3.6, 8.9, 17.5 | 14.0, 14.7, 29.2 | 8 s, 1.3% |
| 58809d91 | 200,058 | 10.6, 21.0, 32.0 | 18.6, 37.7, 57.2 | 3.9, 11.0, 26.4 | 13.1, 15.1, 28.6 | 4 s, 0.2% |
| 1f32ede | 199,877 | 9.7, 21.5, 30.5 | 12.7, 28.5, 44.7 | 2.7, 6.7, 9.6 | 12.8, 14.6, 27.4 | 0 s, 0.1% |
| 8aeee3aa | **192,435** | 34.2, 146, 297 | 44.0, 185, 2,768 | 14.8, 47.1, 73.2 | 12.7, 17.8, 31.4 | 0 |
| 8aeee3aa | **186,280** | 82.3, 277, 8,378 | 107, 311, 5,038 | 31.5, 84.6, 115 | 12.9, 17.5, 31.1 | 17 s, 1.5% |
| 1f32ede | 199,914 | 11.7, 32.9, 44.4 | 15.8, 42.7, 54.5 | 3.0, 7.9, 10.9 | 12.3, 13.8, 26.8 | 38 s, 3.8% |
| 58809d91 | 199,852 | 9.7, 20.3, 38.5 | 17.3, 45.9, 54.9 | 3.3, 9.9, 16.2 | 13.3, 15.0, 28.2 | 5 s, 0.4% |
| f7ed91f | 199,840 | 13.2, 38.5, 62.3 | 19.1, 55.1, 67.1 | 2.9, 9.5, 20.4 | 13.9, 14.0, 28.4 | 13 s, 1.7% |

The median p99 is 21.0 ms. That is **0.55** of f7ed91f's, 0.11 of 8aeee3aa's, and **0.98 of the first version's.** Each build's worst run tends to be the one that lost most time, and in the first turn ours was slower than f7ed91f.
Through three relays the first version is the quicker, with a p99 of 28.5 ms against 45.9. So on this load, all the work on speed since then has won back what later builds had lost, and no more.

| 58809d91, in those three runs | |
| --- | --- |
| bookkeeping for a handoff: messages; bytes | 0.083, 0.084, 0.084; 14.8, 14.8, 14.7 |
| a node's bytes for a handle | 116.3, 118.1, 117.7 |
| last drop to free, ms: p50; p99 | 308, 299, 288; 749, 821, 760 |
| any handoff, ms: p50; p99; maximum | 3.6, 2.1, 1.8; 24.6, 15.6, 14.1; 76, 85, 74 |

| 4 nodes, 10 s | handoffs a second | direct | through three relays | plain sockets beside it | cores: nodes, workers, all | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 58809d91 | 199,854 | 5.2, 9.3, 16.3 | 8.9, 15.2, 33.3 | 2.4, 5.3, 7.0 | 6.4, 17.4, 23.6 | 2 s, 0.6% |
| f7ed91f | 199,749 | 4.3, 6.6, 15.5 | 6.2, 10.1, 27.3 | 2.2, 4.1, 16.2 | 6.7, 15.7, 22.3 | 1 s, 0.1% |
| 8aeee3aa | 199,726 | 10.9, 39.3, 50.3 | 12.4, 36.5, 83.4 | 4.6, 12.1, 15.0 | 4.7, 24.7, 29.9 | 2 s, 0.3% |
| f7ed91f | 200,146 | 4.1, 8.6, 23.2 | 5.9, 12.0, 23.7 | 2.1, 3.4, 5.0 | 6.6, 15.3, 21.8 | 3 s, 0.2% |
| (58809d91) | 199,975 | 12.8, 31.4, 57.9 | 22.8, 50.5, 58.8 | 3.3, 18.0, 40.8 | 5.7, 16.1, 25.0 | **110 s, 16.8%** |
| 8aeee3aa | 200,040 | 13.6, 38.7, 52.8 | 15.4, 46.9, 60.0 | 3.9, 18.5, 27.2 | 4.3, 23.8, 29.4 | 49 s, 3.8% |
| 8aeee3aa | 199,977 | 7.7, 24.2, 26.3 | 9.2, 28.3, 40.1 | 3.0, 9.7, 11.0 | 4.4, 23.8, 28.5 | 1 s, 0.1% |
| 58809d91 | 199,899 | 5.0, 8.8, 17.9 | 8.8, 14.1, 23.8 | 2.4, 3.8, 4.5 | 6.4, 16.7, 23.0 | 2 s, 0.5% |
| f7ed91f | 200,047 | 5.3, 13.3, 30.2 | 8.6, 21.5, 29.9 | 2.3, 4.0, 5.0 | 6.6, 15.7, 22.2 | 14 s, 2.3% |

Our p99 is **1.05** of f7ed91f's, or 1.08 with the discounted run. 1f32ede was not run on 4 nodes.

## Ten minutes

This is one run of `counts --duration 600 --sample-every 50`, from which 13 s were stolen. It made 200,043 handoffs, 460 puts and 930 fetches a second, of which 528 were remote. Nothing failed, and the memory was back in 9.0 s.
A handoff took 0.084 bookkeeping messages and 15.1 bytes. From last drop to free, the p99 was 812 ms and the maximum 1,295.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of direct and relayed exchanges together, ms | **1,625** | 31.1 | 26.8 | 24.0 | 22.0 | 21.1 | 20.8 | 20.9 | 19.8 | 19.5 |

| s | 0 | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 | 450 | 500 | 550 | 600 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the nodes' private MB | 685 | 620 | 624 | 628 | 629 | 629 | 632 | 634 | 636 | 638 | 641 | 644 | 648 |
| their stores, MB | 10,570 | 12,031 | 12,285 | 12,628 | 12,457 | 12,537 | 12,596 | 12,714 | 12,547 | 12,387 | 12,462 | 12,756 | 12,529 |
| thousands of handles | 2,927 | 2,990 | 2,990 | 2,991 | 2,990 | 2,989 | 2,990 | 2,990 | 2,990 | 2,990 | 2,990 | 2,989 | 2,990 |

**The rate holds, and the stores are flat. The nodes' own memory is not.** It rose by 4.5% in 550 s with the same number of handles, and no more slowly at the end. That is 3 MB a minute in all, or about a quarter of a byte for each handoff, or 100 bytes for each put.
A handle then took **156 bytes,** where the short runs gave 118 and the limit is 128. It was already about 146 at 50 s, which may be what the backlog at the start left behind. One run can't tell a leak from a heap that fragments.
[An early build](first-round-figures.md) was flat to within 1% over an hour. The next step is an hour's run with a profile of the heap.

**The run began behind.** At the start of the timed part the workers held 2.57 million handles and not 3, and the nodes had their most memory. A handoff was up to 4.4 s late, and 118 exchanges started over 250 ms late.
Plain sockets beside the load, which share nothing with the store but the machine, had a wait of 960 ms. Our guess is the benchmark: each worker sorts its agenda for the whole ten minutes just as the warm-up of 3 s begins. We did not test that, and the waits count.

### Where the time goes

The limit is what an idle pair of plain processes took for one copy, two transfers and the check: 1.2 ms, with a p99 of 2.1. Half of it is given here to each transfer.

| one direct exchange of 24,000, ms | limit | typical | p90 | p99 | the last | mean of the quickest 90% | of the slowest 10% | of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the producer starts | 0 | 0.36 | 0.85 | 2.0 | 3,220 | 0.42 | 24.3 | 236 |
| `put` | about 0.6 | 4.02 | 6.79 | 15.2 | 997 | 4.04 | 16.0 | 85 |
| the handle travels | under 0.1 | 1.28 | 3.01 | 6.4 | 1,275 | 1.43 | 9.7 | 71 |
| `fetch` and the check | about 0.6 | 1.03 and 0.26 | 2.21 and 0.77 | 5.0 and 2.2 | 284 and 18 | 1.08 and 0.37 | 3.3 and 0.6 | 17 and 0.8 |
| **all** | **1.2** | **7.46** | **11.7** | **22.8** | **3,234** | **7.34** | **54.0** | **410** |
| plain sockets beside the load | | 2.7 | | 8.8 | 960 | | | |
| through three relays | 1.4 | 12.5 | | 34.7 | 2,682 | | | |
| any handoff | | 1.3 | | 14.4 | 1,726 | | | |

| share of all cores' time | programs | kernel | interrupts | disk | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- |
| the whole run | 55.8% | 29.9% | 6.9% | 0 | 0.0% | 7.4% |

The nodes took 14.0 cores and the workers 15.0. On average 30 of the 60 loops and 43 workers were waiting for a core. The typical exchange is six times its limit, and 2.8 times what sockets took under the same load. The put is 55% of it.
**The last were last because of the stall at the start:** over half of the slowest 1%'s time passed before their producers began. No host stands out. That of the busiest owner was an end of 6% of the slowest tenth, where 3% is its share.
What stands in the way of the rest is [the queue for a core](where-the-time-goes.md#one-machine-with-urgent-output), as before.

## Faults at full load

These are `counts --fault kill --duration 9` and `--fault pause --duration 15`, struck at 3 s, on 60 nodes. Every exchange among the other hosts ended, and every run passed the memory gate.

| fault | worst wait, ms | direct: p50, p99, maximum | handoffs a second | errors | stolen |
| --- | --- | --- | --- | --- | --- |
| one killed | 48 | 8.0, 17.0, 27.9 | 190,168 | 984 `PeerGone` | 0 |
| one paused | 111 | 7.8, 16.7, 111 | 195,125 | none | 0 |
| six killed | 126 | 7.2, 69.6, 113 | 160,021 | 1,808 `PeerGone` | 0 |
| one killed | 51 | 9.7, 21.7, 31.2 | 190,044 | 984 `PeerGone` | 2 s |
| (one paused) | **8,595** | 176, 545, 8,595 | 183,742 | none | **361 s, 34.7%** |
| six killed | 200 | 12.6, 60.2, 189 | 159,648 | 1,808 `PeerGone` | 14 s, 0.1% |
| (one killed) | **319** | 24.5, 70.5, 143 | 189,615 | 984 `PeerGone` | **138 s, 7.0%** |
| one paused | 174 | 12.8, 33.3, 57.8 | 193,504 | none | 32 s, 1.0% |
| six killed | 241 | 13.0, 120, 162 | 158,434 | 1,808 `PeerGone` | 25 s, 1.6% |

The target of 0.3 s is met with or without the two discounted runs, both of which missed it. With them the medians are 51 and 174 ms. The rate falls because the struck hosts' puts stop, and so do the handles that were sent to them.

**The errors.** One host has 16 of the 1,000 workers, which leaves 984, and six have 96, which leaves 904. So each worker that lasted counted exactly one `PeerGone`, or two. That fits the `flush` at the end of a run, which reports that a receiver has gone and is then repeated.
The benchmark counts errors by their kind only. No put or fetch raised a `Timeout`, `Unavailable` or `ValueLost`.

## 1,024 nodes

This is one run each of `scale --nodes 1024 --row failure --duration 5`, by each build's own benchmark. **The loads differ:** only ours has 32 streams beside the exchanges, and [those add much to every node's CPU](has-a-node-become-dearer.md).

| | median wait, s | worst | worst of a stream | the nodes' cores: before, and from the fault on | views | errors, live hosts expelled | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| (8aeee3aa) | 9.9 | 83 | | 9.9, 26.4 | 166 | none | **443 s** |
| 58809d91 | 0.45 | 18.8 | 45.9 | 11.8, 25.9 | 90 | none | 67 s |

Both miss the second by far. The older build's run is discounted, so it does not show that the collapse is old, though it points that way.

**A fault showed as our nodes were stopped.** The supervisor of a `LocalCluster` polls every node in its handler of `SIGCHLD`, and so many ended at once that the handler entered itself until it raised `RecursionError`. The figures had been taken by then, and the command exited with 0.

## The other loads

These ran in three rounds. No run had an error or missed its gate. At most 3 s were stolen from any, but for 17 s from the second `bound`.

| | first | second | third |
| --- | --- | --- | --- |
| `bound`, ms: the store's p50, p99, maximum | 4.93, 9.70, 13.7 | 5.33, 10.18, 16.8 | 5.02, 10.05, 14.3 |
| those of sockets | 4.18, 6.81, 10.5 | 4.62, 9.58, 21.9 | 4.23, 7.15, 10.1 |
| p99 over theirs | 1.42 | 1.06 | 1.40 |
| ms lost: no exchange, sockets, the store, with handoffs | 4.07, 9.17, 12.71, 20.09 | 16.36, 37.96, 17.15, 27.13 | 5.15, 11.42, 14.02, 16.84 |
| the store's over the sockets' | 1.39 | 0.45 | 1.23 |
| the same, beyond what no exchange loses | 1.69 | 0.04 | 1.41 |
| ms that the handoffs add | 7.38 | 9.98 | 2.82 |
| `burst`, ms: p50, p99, maximum | 103, 143, 148 | 112, 144, 149 | 106, 129, 131 |
| p99 of two transfers on sockets, and of one | 71.3, 41.3 | 70.6, 41.8 | 71.2, 41.1 |
| p99 over two transfers' | 2.01 | 2.04 | 1.81 |
| p99 of the steps in which the stores grew | 254 | 268 | 246 |
| `burst --fault kill`, ms: p50, p99, maximum | 107, 191, 193 | 102, 202, 205 | 98, 189, 191 |
| `full`: CPU seconds a GiB | 3.64 | 2.79 | 2.77 |
| its 1 MB p99, and the longest, ms | 23, 75 | 12, 24 | 11, 56 |
| its mean fill | 67% | 70% | 71% |
| `queue`: items a second | 5,700 | 6,113 | 5,937 |
| `puts`: a second | 59,923 | 70,817 | 60,277 |
| `handoffs`: a second | 349,328 | 378,110 | 356,734 |

**`bound`'s lost time looks met by the benchmark's own ratio,** whose median is 1.23 for a target of 1.25. But in the second run the stolen time seems to have fallen on the turns of the sockets and of no exchange. The two quiet runs give 1.31 between them, and the ratio that earlier pages used gives 1.41. So it is marked as missed.

The targets for the handoffs' cost and for a GiB are half of 8aeee3aa's 4.6 ms and 3.8 s, which were taken on other machines. That build was not run on these loads here. An earlier page went by half of 9 ms and of 4.4 s, and those are missed too.

These ran once each:

| run | result |
| --- | --- |
| `burst --period 11`: each step's p99 | 259 ms for the cluster's first, and then 228, 220 and 331. Their median is 1.6 times a warm run's p99, which was not taken in turn with it. |
| `queue_beside_counts.py`, with 39 s stolen | `counts` made 199,439 handoffs a second with no error, and the queue passed 316 items. |
| `recovery.py two-deaths` | None of 1,536 values was lost. The two hosts had shared 170. |
| `scale --row idle`, 60 and 512 hosts | They started in 0.36 and 4.6 s. A node had 0.33 and 0.34% of a core, 243 and 49 sockets, 15.7 and 12.4 threads, and 3.6 and 5.1 MB. |
| `scale --row failure`, 512 hosts, with streams | The median wait was 4 ms and the worst 54, or 50 for a stream. The nodes took 5.0 cores before the fault, and 4.3 from then on. There were 11 views, no error and no wrong expulsion. |
| `local_fetch.py` | 42 µs just under 256 KiB, 33 at it, 23 at 1 MB, 21 and 22 around 4 MB, 36 and 19 around 64 MB, and 29 at 2 GB. |

## Beside the peers

This is `compare/ratios.py`, in a network namespace with Reno. Each figure is one run's median wait in ms.

| | 4 KB | 1 MB | 16 MB | 256 MB |
| --- | --- | --- | --- | --- |
| one socket | 0.072, 0.069, 0.085 | 0.770, 0.484, 0.518 | 5.02, 4.62, 3.76 | 52.1, 59.5, 65.8 |
| Moorings | 0.458, 0.457, 0.442 | 1.194, 1.059, 0.988 | 6.54, 6.14, 5.74 | 48.4, 43.7, 43.4 |
| sending the future of a put with `to=` | 0.401, 0.382, 0.390 | | | |
| and with `--poll` | 0.147, 0.129, 0.091 | | | |
| Ray | | 6.29, 5.76, 6.05 | 20.7, 19.4, 19.9 | 166, 186, 193 |
| MPI | | 0.497, 0.325, 0.325 | 4.14, 4.15, 3.98 | 82.8, 81.4, 66.7 |
| SST | | 1.246, 1.252, 1.023 | 15.1, 12.5, 12.6 | 331, 342, 321 |

At 16 MB we take 0.49 of SST's time, so that target of a half is only just met. `--poll` still pays at 4 KB.

**The run at 2 GB gave no figure.** One system's process wrote bytes that are not UTF-8 to its standard error, and `launch.py` raised as it decoded them. The output that was kept does not say which system it was, or what it wrote.

With that mended, the same product ran on another machine of the same kind. The system had been SST: its array of 2 GiB failed our check of the bytes, and its last words had stray bytes. We did not look for why, so the fault may be in our script for it.

| 2 GB, ms | first | second | third |
| --- | --- | --- | --- |
| Moorings | 471 | 473 | 510 |
| one socket | 433 | 410 | 638 |
| MPI | 685 | 546 | 776 |
| Ray | 1,178 | 1,368 | 1,353 |
| seconds stolen from all cores | 0 | 31 | 34 |

`ensemble` ran there three times for 10 s, with no errors in the first two. Those made 200,646 and 200,137 handoffs a second, with a p50 of 60 and 36 ms, a p99 of 223 and 80, and 31 and 12 s stolen. SST's traceback pushed the third's figures out of the output that was kept.

This is `compare/streams.py`. Each cell has the p50 of a write in ms, its p99, a plain copy's p50, and GB a second. The command was ended after 500 s, before the third runs of Fortran and SST.

| | first | second | third |
| --- | --- | --- | --- |
| 3 fields: Python | 7.69, 17.8, 8.06, 10.04 | 6.85, 18.3, 7.40, 9.85 | 6.89, 17.8, 8.15, 9.38 |
| asyncio | 5.64, 18.9, 7.32, 9.66 | 6.34, 17.8, 8.18, 8.84 | 5.98, 16.6, 7.59, 9.60 |
| C | 5.97, 16.8, 6.59, 9.36 | 6.76, 17.1, 7.30, 8.33 | 6.49, 14.4, 7.70, 9.18 |
| Fortran | 6.15, 18.6, 7.45, 9.61 | 6.78, 15.8, 6.65, 8.56 | |
| SST | 14.09, 17.3, 6.37, 2.51 | 13.84, 20.9, 6.28, 2.60 | |
| 40 fields: Python | 7.37, 16.5, 7.45, 10.11 | 7.04, 19.2, 7.27, 9.22 | 8.09, 18.2, 7.74, 8.97 |
| asyncio | 6.43, 20.2, 8.00, 11.56 | 6.79, 18.9, 8.36, 10.62 | 6.68, 18.9, 8.27, 10.74 |
| C | 7.65, 16.1, 6.78, 10.25 | 7.79, 18.2, 7.34, 9.65 | 8.68, 19.3, 6.96, 10.28 |
| Fortran | 7.92, 17.0, 6.56, 11.42 | 8.59, 18.3, 7.05, 11.01 | |
| SST | 21.24, 43.3, 4.88, 2.47 | 25.17, 40.1, 6.19, 2.36 | |

With 3 fields, our p99 is about the same as SST's.

## Planned, and not run

Time ran out before `ensemble`, the other rows of `scale`, `fan_in.py` and `transpose.py`. [The page that this series replaced](figures-before-the-final-runs.md) has older figures for them.
