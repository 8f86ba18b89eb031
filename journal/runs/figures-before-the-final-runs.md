---
topic: Knowing that it works
summary: "The page on performance as it stood at dfe92152, with figures of six different builds."
---

# Figures before the final runs

This was the page on performance at dfe92152, until [its figures were taken again](final-figures.md). *This build* means one of that time.

The full load holds its rate, with little to spare on 32 cores. **The main target, the p99 at full load, is not shown to be met.**

Unless a section says otherwise, the figures are from loopback on 32-core AMD EPYC virtual machines, with default settings, fresh data and every fetched byte checked.
Lists give each run in order, and verdicts go by the median. These machines share their hosts, so runs vary widely. [The journal](where-the-time-goes.md) has further runs, and says where the time goes.

## At full load

`counts` has 1,000 Python workers, 200,000 handoffs a second and 3 million handles. The waits are those of 600 exchanges of 1 MB in 15 s, or of 400 on 4 nodes. This build and f7ed91f ran in turn.
A run is in brackets if its cores waited over 100 s in all for the machine's host. That leaves one fair pair, so three later runs of this build alone are given too.

| | handoffs a second | p50, ms | p99 | maximum | busy cores |
| --- | --- | --- | --- | --- | --- |
| 60 nodes | (199,218), 199,864, 199,902 | (21), 12, 11 | (108), 29, 21 | (698), 42, 26 | 29 |
| f7ed91f | (115,981), (199,344), 199,931 | (13,015), (22), 13 | (28,517), (65), 40 | (36,811), (81), 48 | 28 |
| 60 nodes, later | 199,685, 200,124, 199,887 | 14, 11, 10 | 31, 35, 19 | 40, 66, 25 | 29 |
| 4 nodes | (200,103), 199,940, 199,719 | (18), 8.1, 6.1 | (62), 22, 15 | (70), 34, 26 | 24 |
| f7ed91f | (200,201), (199,937), 199,999 | (10), (6.4), 4.5 | (52), (40), 7.8 | (69), (65), 14 | 22 |
| 4 nodes, later | 200,058, 199,908, 199,958 | 6.3, 6.6, 4.8 | 12, 14, 8.3 | 24, 17, 21 | 24 |

- The rate counts as held from 198,000, which is met.
- The target for the p99 is half that of f7ed91f. On 60 nodes the fair pair gave 0.52, and the median of five runs is 0.72 of that one run. On 4 nodes the fair pair gave 1.9. Both are **missed**.
- `ensemble` held its rate, with a p99 of 116 and 58 ms in two short runs of a less optimised build.
- A handoff took 0.08 bookkeeping messages and 15 bytes, and a handle 118 bytes. From last drop to free, the p99 was 0.8 s at most. The limits, 0.1, 40, 128 and 2 s, are met, as is the memory gate.

When one host of 60 was killed under that load, the worst wait among the others was 191 ms, and when one was paused for 10 s it was 166 ms. Each is one run of commit c340ea43, and the target, 0.3 s, is met.
With six in one rack, commit 1e54caf3 gave 175 to 834 ms. The load of the struck hosts stops with them.

Six hosts that share no [rack](../../docs/operations/cluster.md) have both copies of some values. A worker that fetches one of those waits until they return or are expelled.

## Many workers on a host

In `burst`, 128 ranks on each of 4 hosts put 1 MB and four small fields at one instant, five times. Each rate is one run of 3 s, of commit c340ea43.

| figure | result | target |
| --- | --- | --- |
| `burst`'s p99, ms | 152, 118, 144 | |
| the same while the stores grow | 375, 252, 268 | |
| p99 over two transfers' on plain sockets | 2.02, 1.67, 1.94 | 1.5: **missed** |
| one node's 1 KB puts, thousands a second | 66 | |
| its single handoffs, likewise | 332 | |

In `bound`, each of 32 cores has a rank that computes without rest, and exchanges 1 MB every 50 ms. The sockets beside it make a backup too. These are runs of 4 s, of commit 0ba1ba9a.

| figure | result | target |
| --- | --- | --- |
| p99, ms | 10.0, 11.4, 10.4 | |
| over that of sockets | 1.66, 1.28, 1.40 | 1.25: **missed** |
| ms lost in a step, beyond what is lost with no exchange | 9.8, 11.9, 10.6 | |
| over what sockets lose, likewise | 1.63, 1.47, 1.46 | 1.25: **missed** |
| ms that 200 handoffs a second from each rank add | 5.6, 7.1, 5.5 | half of 9: **missed** |

When 16 hosts feed four ranks of one with plain puts (`bench/fan_in.py`), it takes 4.4, 6.0 and 5.1 GB/s in values of 1 MB, and 6.6, 8.0 and 7.7 in values of 16 MB. That is 77 and 54% of what plain sockets do, and meets the target of 3 GB/s.

## Full stores

In `full`, eight stores are 70% full of values of up to 2 GB, and exchanges of 1 MB are timed beside them. These are runs of 24 s.

| figure | result | target |
| --- | --- | --- |
| the longest wait for 1 MB, ms | 62, 27, 51 | 100: met |
| CPU seconds for a GiB | 3.44, 2.91, 2.75 | half of 4.4: **missed** |

## Streams

In `stream`, 16 ranks on 4 hosts each write 16 MB a step, through a team's writer. ADIOS2's SST ran in turn with it, and keeps no backup. Each figure is the median of three runs, and [the journal](../decisions/steps-beside-sst.md) has them all.

| | 3 fields: ms blocked | over a plain copy | GB a second | 40 fields: ms blocked | over a plain copy | GB a second |
| --- | --- | --- | --- | --- | --- | --- |
| SST | 14.3 | 1.7 | 2.3 | 18.8 | 2.1 | 2.4 |
| Python | 7.0 | 0.8 | 7.3 | 8.0 | 0.9 | 11.2 |
| asyncio | 6.4 | 0.7 | 8.4 | 7.8 | 0.8 | 7.5 |
| C | 6.3 | 0.9 | 8.5 | 8.8 | 1.2 | 10.7 |
| Fortran | 6.7 | 1.0 | 9.0 | 8.7 | 1.2 | 11.1 |

The targets are met: a rank is blocked no longer than by SST and within 1.5 times a copy, and steps pass at twice SST's rate.

In `queue`, 64 writers feed 16 readers. It passes 5,255, 6,366 and 5,931 items a second, and the target is 5,000. Beside `counts` on the same 32 cores, in one run, `counts` held its rate and the queue passed only 265.

## One exchange at a time

An exchange is `put`, `send` and `fetch`, with a steady consumer. These are medians of three runs. The peers keep no backup.

| | 1 MB | 16 MB | 256 MB |
| --- | --- | --- | --- |
| an exchange, ms | 1.06 | 6.6 | 46 |
| over one socket's time | 1.9 | 0.92 | 0.78 |
| over that of MPI on TCP | 4.1 | 1.56 | 0.52 |
| target | 2.5 times a socket: met | 0.6 times MPI: **missed** | 0.5 times MPI: **missed** |

Over ADIOS2's SST, commit c340ea43 took 0.91 at 1 MB, 0.51 at 16 MB and 0.17 at 128 MB. The targets are 1, 0.5 and 0.25.

## Sixty machines

With a virtual machine of 4 cores for each host, `counts` held its rate in two runs of 30 s, of commit 4bd7be30. Their links carry about 65 MB/s.
An exchange took 39 and 40 ms, as two transfers on plain sockets did beside it. Its p99 was 213 and 185 ms, against their 190 and 171.

## Earlier builds

The rest of this page was measured on commit cf8c3f30 or shortly before, and not on this build.
There *aimed* adds `to=` to the put, and *fused* sends the put's future.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| aimed, over one socket's time | 6.2 | 2.1 | 1.7 | 0.88 |
| fused | 5.4 | 2.0 | 1.7 | 0.90 |
| fused with `--poll` | 1.8 | 1.4 | 1.6 | 0.94 |
| plain over Ray, one run | | 0.25 | 0.54 | 0.41 |
| fused over MPI on TCP, one run | | 4.6 | 1.7 | 0.86 |

Neither Ray nor MPI keeps a backup. In one run, 128 ranks transposed 472 MB and back in 131 ms by a plan, and 108 by `Alltoallv`.

## Many hosts

Here the nodes are processes.

| figure | result | target |
| --- | --- | --- |
| 512 hosts start, s | 4.7 | 25: met |
| a tenth pause and die: the others' worst wait, s | 0.66, 0.22, 0.33 | 1: met |
| their CPU, over that with no fault | 1.08, 1.14, 1.08 | 3: met |
| live hosts expelled, also on four cores | none | none: met |
| an idle node's sockets; CPU: 512 hosts over 60 | 0.21; 1.03 | 1.5: met |
| `connect`, `publish` and `lookup` among 10,240 names, ms | 3.2 to 4.4 | 5: met |
| longest stall when holders of 30 million handles die, s | 0.085, 0.14 | 0.05: **missed** |
| repair of a million values, s | 7.5, 7.7 | 10: met |
| CPU for a value in an all-to-all: 120 hosts over 12 | 1.63, 1.57 | 1.5: **missed** |

## Separate machines

One run each, on virtual machines. A lost host is frozen for 5 s and then killed. No value was lost, and no live host expelled.

| | 256 hosts lose 26 | 10,240 workers on 80 hosts lose one |
| --- | --- | --- |
| raw link; `burst`'s tile | 72 MB/s; 1 MB | 189 MB/s; 206 KB |
| p50, p99 and maximum, ms | 73, 199, 531 | 402, 718, 2,032 (2,913 while warming up) |
| plain sockets, two transfers | 16, 57, 205 | 147, and then seconds behind |
| one transfer | 10, 50, 183 | 85, 203, 368 |

Not timed: 2 GB values, the relay beside Ray and Dask, two deaths 10 s apart, and an hour at full load, in which [release 0.2.0](earlier-figures.md) **missed** the rate.
