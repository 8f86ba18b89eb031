---
topic: Knowing that it works
summary: "The figures of the first build that worked."
---

# The baseline

`1f32ede` (`bench/BASELINE`) is the first commit on which the exchange worked from start to finish and
the benchmark ran. These are its figures, on one 32-core virtual machine with 126 GB, over loopback.
The raw results are `bench/results/baseline-*.json`, and every run is listed.

**The machine was shared during all of these runs**, with compilers, tests and model checks. The
column `others` is the whole machine's busy cores less those of the nodes and workers. The waits in
`counts` say more about that than about Moorings, so they must not be used to claim a gain: run the
baseline again, beside the new build, on a quiet machine. Counts of messages, bytes and memory are
little affected.

## `counts`: 1,000 workers, 60 nodes, 3.0 million handles, 30,000 values

| run | others | handoffs/s | direct p50, p99 (ms) | three relays p99 | floor p99, loaded and idle | cores a node | gate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0, 20 s | 19 | 189,630, not held | 91, 1,034 | 3,150 | 139, 5.9 | 0.09 | missed |
| 1, 30 s | 16 | 198,294 | 43, 308 | 461 | 20, 7.1 | 0.11 | passed |
| 2, 30 s | 10 | 199,779 | 9.3, 98 | 133 | 10, 2.2 | 0.16 | passed |
| 400,000 offered, 20 s | 19 | 353,300, not held | 401, 5,409 | 6,756 | 1,277, 8.5 | 0.09 | missed |
| a host killed, 20 s | 21 | 179,082 | 177, 731 | 918 | 167, 6.3 | 0.08 | passed |

The highest rate that it was seen to hold is the full 200,000. Nothing between that and 400,000 was tried.
Runs 1 and 2 were at nice -10, which did nothing: the kernel shares the CPU between terminal sessions first.

- Bookkeeping took 0.074 to 0.078 messages and 13.7 bytes a handoff (targets 0.1 and 40).
- The nodes' private memory was about 200 bytes a handle (target 128), and still rising after 30 s: 501,
  587, 654 and 684 MB at 10 s intervals in run 2.
- Last drop to free had a p99 of 0.7 to 0.9 s in runs 1 and 2.
- In run 2 the nodes used 9.6 cores and the workers 9.6, which is 48 µs a handoff on each side.
- In both missed gates, followed values were freed over 15 s after their *scheduled* last drop. Starved
  workers ran 5 to 7 s late in those runs and the busiest owner up to 24 s, which is the likely cause.
  All memory was back within 6.5 s of the end.
- After the kill no exchange between surviving hosts failed. The worst waited 22.8 s, but run 0
  had a wait of 22 s with no fault, so this run says nothing about the 1 s target.

## The other workloads

| workload | others | result |
| --- | --- | --- |
| `relay`, 24 Python workers | 18 | 1.88 million handoffs/s |
| `relay --native`, 24 workers | at most 7 | 2.66 million handoffs/s, with the 8 nodes at 0.92 cores each |
| `bytes`, 460 MB/s | 16 | p99 of 17 ms for 1 MB (floor 7.7), 344 ms for 128 MB, 3.9 s for 2 GB; values over 64 MB freed within 42 ms |
| `steps` | 11 | slowest exchange of a step: 341 ms at the median, 389 ms at worst |
| `sizes`, two rounds | not recorded | 2 GB put at 0.79 and 0.72 of a raw stream's speed, fetch at 1.64 and 1.76; same-host fetch of 2 GB 1.1 to 1.2 times that of 1 MB; 256 MB to 7 hosts in 1.0 to 1.2 transfers |

## Against Ray 2.61 and Dask 2026.11

Only one turn of `make compare` was run (`baseline-compare.json`), with 10 s for each part, and the
machine was far busier than during the search for the peers' best rates.

| | relay in the search, handoffs/s | relay in the turn | exchange: handoffs/s reached of offered | p50, p99 (ms) |
| --- | --- | --- | --- | --- |
| Moorings | 1,609,000 | 1,697,000 | 5,300 of 5,589 | 3.2, 9.3 |
| Ray | 11,178 | 6,076 | 3,993 of 5,589 | 220, 1,270 |
| Dask | 2,009 | 1,091 | 942 of 1,005 | 423, 992 |

**The peers' exchange figures are not a fair result.** Half of their quiet rate was nearly all that
they could do on the busy machine, so they were overloaded. In separate 5 s trials on a quieter machine,
Ray had a p50 of 12.6 ms and a p99 of 18.7 ms at 4,000 handoffs/s, and Dask 11.6 and 53 ms at 1,200.
Moorings fell short of the offered rate, most likely because workers with 100 handles sometimes had none to
send; they now start with 600. An abandoned turn, at a load average over 200, had relays of 493,000 for
Moorings and 3,674 for Ray.
