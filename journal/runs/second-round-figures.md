---
topic: Knowing that it works
summary: "The series before the release's own."
---

# The second round's earlier figures

These are [series P and Q](../../bench/results/one-machine/README.md), from before the last audit. *Now* is 4a47295 for the sizes and 096cccf under load, and *before* is 84e6679.
Runs under load lasted 15 s. [Performance](../../docs/reference/performance.md) has the release's own series.

## From 1 MB to 2 GB

| median, ms | 1 MB | 16 MB | 128 MB | 2 GB |
| --- | --- | --- | --- | --- |
| Moorings | 3.2 | 22 | 70 | 1,089 |
| Moorings, aimed with `to=` | 2.3 | 12 | 50 | 678 |
| before | 2.0 | 20 | 136 | 1,949 |
| Ray | 7.6 | 22 | 119 | 1,326 |
| MPI over TCP | 0.30 | 4.3 | 44 | 635 |

| figure | before | now | target | |
| --- | --- | --- | --- | --- |
| 16 MB, 128 MB and 2 GB, over Ray | 0.9, 1.1, 1.5 | 0.99, 0.59, 0.82 | 0.6 | met at 128 MB. Aimed, it is 0.55, 0.42 and 0.51 |
| aimed, 1 MB to 2 GB, over MPI | | 7.6, 2.9, 1.14, 1.07 | 2, 1.5, 1, 1 | **missed** |
| 128 MB and 2 GB after a rest, over back to back | 1.6, 1.7 | 1.15, 1.0 | 1.1 | **missed** at 128 MB |
| 1 GB put and read on one host, over Ray | | 2.7 | 1.25 | **missed**: ours waits for a backup |
| separate machines, aimed, 1, 16 and 128 MB, over one raw transfer; one run | | 1.21, 1.02, 0.75 | 1.5, 1.15, 1.15 | met |

**1 MB is slower than before,** by over a half, and so is a step of 1,000 ranks: 390 ms against 280, or 320 if aimed. Every byte is now sealed, and in those runs no transfer was on the node's loop. [The journal](../decisions/stripes.md) has every run, with the CPU.

## At full load

1,000 Python workers, 200,000 handoffs a second and 3 million handles. The floor is plain sockets that move the same 1 MB twice, beside the same load.

| `counts` | before | before, nothing held back | now | target | |
| --- | --- | --- | --- | --- | --- |
| 60 nodes: the exchange's p99, ms | 6.5, 30, 6.0 | 36, 117, 26 | 63, 36, 46 | | |
| over the floor's | 1.6, 2.4, 1.5 | 3.4, 4.4, 2.2 | 3.9, 3.8, 3.6 | 1.5 | **missed** |
| aimed | | | 4.7, 3.3, 4.3 | 1.0 | **missed** |
| any handoff, p99 over the floor's | 26, 9.2, 26 | 1.3, 1.4, 0.9 | 1.5, 2.1, 1.6 | 1 | **missed** |
| cores of nodes and workers | 22, 23, 22 | 28, 28, 28 | 29, 29, 29 | two thirds | **missed** |
| 4 nodes: the exchange's p99, ms | 26, 53, 44 | 50, 68, 63 | 29, 11, 8.9 | | |
| over the floor's | 8.0, 13, 13 | 15, 17, 18 | 4.5, 2.4, 2.5 | 2 | **missed** |
| any handoff, p99 over the floor's | 6.5, 5.6, 6.9 | 4.7, 4.7, 4.9 | 2.0, 1.0, 0.8 | 1 | met at the median |
| 8 nodes: over the floor's at 300,000 and 400,000 a second; one run | | | 1.5, 2.3 | 2 at 400,000 | **missed**. It held 399,000 |

In this table alone, *now* is a later series on another such machine, whose host took up to 5% of the first round. The code that ran in turn with *before* had 3.6, 3.1 and 4.1 on 60 nodes, and 2.1, 4.1 and 2.6 on four.
On 8 nodes at 200,000 it had 2.1 to 2.5: the floor's own tail grows faster with the rate than ours.
**On 60 nodes of one machine the exchange is seven times as slow as when messages were held back.** The machine is full, and [plain sockets alone](../decisions/node-loop.md#where-a-handoffs-microseconds-go) would take half of it.

`ensemble`, the same load in ordinary Python, now holds 200,000 a second, where before it reached 92,000 to 206,000 with waits of seconds. Its p99 is 2.4 to 3.4 times the floor's, on 4 nodes and on 60.

[The journal](../decisions/node-loop.md) has the waits themselves, the baseline, and where the CPU goes. [On 4 and 60 separate machines](separate-machines.md#the-second-round), with etcd, both loads held the full rate.
The p99 of `counts` was about that of the floor on four, and 1.5 times it on 60. On four with links half as fast it held only 185,000 to 190,000 a second, as did the code before.
