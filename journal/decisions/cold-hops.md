---
topic: The exchange, and scale
summary: "Where one exchange's microseconds go, through each interface."
---

# Where one exchange's microseconds go

## The problem

A fused exchange of 1 MB took 1,420 µs on eight cores of an Intel virtual machine. A C prototype with the same threads, hops, copies and checks took 740 to 790 there, and one socket 270.
We traced every system call by core (`perf record -C`), and read the median exchange.

| µs | |
| --- | --- |
| 100 | Python, before the first ring |
| 100 | the round trip for room |
| 140 | until the first piece is copied and its sender awake |
| 460 | four pieces, through the source and the puller |
| 360 | from the last byte to the consumer's `recv`: three turns of a loop, and four wake-ups |
| 110 | the fetch of bytes that were there already |
| 150 | reading them |

**A wake-up costs 25 µs, and what follows it 50 to 100.** A turn that takes 12 µs in a polling node takes 80 to 110 in one that has slept, and the same Python takes 25 or 100. A profile of such turns is flat, and even one-line functions show in it.
So the cost is in coming back to a core that has halted. With a profiler's timer waking every core each 50 µs, a fused 4 KB took 163 µs and not 550. The prototype pays little of it, since it has little code.

## What each change gave

Each alone, by a switch in one build unless it says otherwise. Each run's median in µs, with the runs in turn. *Intel* is eight cores of a busy machine, and *AMD* is 32 cores that ran nothing else.

| change | load | without | with |
| --- | --- | --- | --- |
| **Links and rings are written before a turn's upkeep** | plain 1 MB, Intel | 2141, 2144 | 1989, 1897 |
| | AMD | 2678, 2707, 2243 | 2650, 2262, 2136 |
| **[The shelf](fused.md#delivered-with-a-pin)** | the `fetch` of a fused 4 KB, Intel, two builds | 98, 93 | 48, 50 |
| | fused 1 MB, AMD | 1594, 1597, 1410 | 1395, 1296, 1566 |
| **The loop's vigil** | plain 1 MB, AMD | 2991, 2693, 2508 | 2650, 2262, 2136 |
| | fused 1 MB, AMD | 1532, 1693, 1564 | 1395, 1296, 1566 |
| all three, against their parent | plain 1 MB, AMD | 3151, 2777, 2747 | 2650, 2262, 2136 |
| | fused 1 MB, AMD | 1872, 1773, 2120 | 1395, 1296, 1566 |
| **An event loop keeps turning,** two builds | asyncio, plain 1 MB, Intel | 2765, 2777, 2687 | 2175, 2157, 2274 |

A switch that did nothing on the AMD machine gave 1180, 1570 and 1655 for the fused exchange. So only the rows for all three are clear of its noise.

**The vigil** is `--poll` for the length of one transfer of 256 KiB to 4 MiB, and at most 2 ms. It nearly doubles the nodes' CPU for such an exchange, so it is kept only while the machine's running threads would fill at most half of the node's cores.
A worker's spin backs off once it has been wasted. For a loop that is too late: one yield to a simulation costs its core for 3 ms, and every message of the host waits. So the loop counts first.
On a host whose cores all have a rank it never spins, and gains nothing. Nor did it spin in any of the Intel figures. What it costs at full load was not timed alone.

## All together

`ratios.py` on the Intel cores, with [one sum](one-sum.md) and [the changes for long values](page-tables.md) too. Three runs in turn, in ms. Each ratio is of the medians.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| one socket | 0.018, 0.017, 0.023 | 0.27, 0.30, 0.31 | 4.7, 4.7, 4.8 | 47, 49, 41 |
| MPI over TCP | 0.011, 0.012, 0.011 | 0.28, 0.29, 0.25 | 3.9, 4.7, 3.8 | 43, 41, 45 |
| plain, before | 0.81, 1.09, 1.00 | 2.19, 2.12, 1.94 | 7.9, 7.3, 7.9 | 55, 50, 54 |
| plain, after | 0.97, 1.06, 0.95 | 1.84, 1.90, 1.85 | 7.3, 7.3, 7.2 | 50, 48, 45 |
| over the socket (target) | 54 (17) | 6.2 (3.5) | 1.5 (1.1) | 1.02 (0.9) |
| fused, before | 0.64, 0.70, 0.57 | 1.43, 1.43, 1.45 | 6.0, 6.0, 5.4 | 42, 44, 34 |
| fused, after | 0.71, 0.62, 0.68 | 1.35, 1.33, 1.32 | 6.1, 5.6, 5.3 | 38, 36, 36 |
| over the socket (target) | 38 (9) | 4.4 (2.2) | 1.2 (0.6) | 0.78 (0.55) |

**Every ratio is missed there,** where a socket is two to four times as quick at small sizes as on the AMD machine. The fused exchange beats MPI at 128 MB, and not at 16.
In one run each, plain took 0.34, 0.38, 0.50 and 0.45 of Ray's time at 1 MB, 16 MB, 128 MB and 2 GB.

## Each interface

At sizes that nothing was tuned to, on the Intel machine, one run each, in µs. asyncio was the worst, since each of its waits went through the bell's thread and two cold passes of the event loop. The last row above followed from this.

| plain; fused | Python | asyncio | C | Fortran |
| --- | --- | --- | --- | --- |
| 10 kB | 1065; 707 | 1607; 1114 | 926; 464 | 811; 369 |
| 200 kB | 1477; 1059 | 1965; 1542 | 1220; 796 | 1321; 809 |
| 300 kB | 1331; 978 | 2120; 1579 | 1216; 788 | 1211; 848 |
| 3 MB | 3141; 2444 | 3775; 2917 | 2900; 1990 | 2911; 1930 |
| 50 MB | 21520; 17446 | 20828; 15081 | 17998; 15293 | 20063; 15230 |

Below 256 KiB asyncio is as it was.

## What we left

| | why |
| --- | --- |
| A node's code and heap in huge pages | We guessed that a cold turn was misses of the TLB. It gained 2 to 8%, and each node would have its own copy of the code. |
| Beginning a put before its copy from 33 KiB, and not 256 | Aimed, 50 KB took 956, 972, 928 against 984, 984, 985, and 200 KB was no quicker. |
| Workers that ring the data threads | The hop through the loop takes 25 to 45 µs. But the backup's loop is later still with the room, so the first piece already lies waiting. Not built. |
| Two streams for 1 MB | 170 µs in the prototype, for a tenth more CPU. At full load CPU is what is short, and the wait would be the worse of two. Not built. |
| Knocking on an event loop without the bell's thread | 45 µs a wait. One worker may have several loops and blocking threads, which would take each other's knocks. Not built. |

With `--poll` on two nodes the fused 1 MB takes 480 to 550 µs there, and 4 KB 73 to 87. That is the roofline of this design: the rest of the sleeping figure is cold cores.
