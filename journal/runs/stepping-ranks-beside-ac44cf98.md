---
topic: The exchange, and scale
summary: "On one machine, stepping ranks take 0.79 of ac44cf98's median and 0.67 of its p99, which is within 1.5 times sockets. The main job gains nothing."
---

# Stepping ranks beside ac44cf98

## Method

Each series had 32 virtual AMD EPYC cores that ran nothing else, under Linux 6.18. Their host had other tenants, so we give the share of time that it stole. Series don't compare with each other.
Both builds came from `make build`, and the newer one's benchmark drove both through `bench/any_build.py`. They took three turns each, ac44cf98 first, with no warm-up run. Times are in ms, and runs are in their order.

| series | the newer build | loads |
| --- | --- | --- |
| 1 | 44e79fce | `bound --duration 6`, `counts` |
| 2 | 5a78af16 | `full`, `burst`, other sizes, streams, lone exchanges, `counts --duration 15` |
| 3 | 66f4b24a, the final product code | `bound --duration 10`, `counts` |

## The targets

Each figure is the median of series 3, or of series 2 for `full` and `burst`, where the newer build has only two runs.

| figure | target | ac44cf98 | now | |
| --- | --- | --- | --- | --- |
| stepping ranks over sockets: median | 1.25 | 1.44 | 1.19 | met |
| p99 | 1.5 | 2.00 | 1.48 | met, narrowly |
| time lost | 2 | 1.78 | 1.58 | met, as it was before |
| the same over ac44cf98: median; p99; time lost | 0.6 | | 0.79; 0.67; 0.86 | **missed** |
| the nodes' CPU for an exchange | 1.4 | 2.87 | 2.17 | **missed** |
| `full`: CPU seconds a GiB | 2.2 | 2.80 when quiet | 2.93, 3.02 | **missed,** with no gain shown |
| a value of 1 GB: median (worst) | 300 | 428 (670) | 308 (361) | **missed,** narrowly |
| the longest 1 MB exchange | 100 | 33 when quiet | 33, 32 | met |
| `burst`: p99 over two transfers | 1.5 | 1.64 when quiet | 1.86, 1.64 | **missed,** with no gain shown |
| `counts`: p99 | no worse | 23.5 | 27.0 | **missed by the medians,** but inside ac44cf98's range |
| `counts`: rate | 198,000 | 199,811 | 199,916 | met; both builds missed it on the slower machine of series 1 |
| `ensemble` | | | | not run, for lack of time |

The ratios to sockets are for 1 MB and a rank on every core. **With 64 KB the median is five times sockets', and with 24 ranks 1.6 to 1.8 times.** Neither shows a sure gain.
A handoff still takes 0.084 bookkeeping messages and 15 bytes, and the last drop frees a value within 0.9 s at p99. Every run that ended passed its memory gate with no error, except Fortran's below.

## `bound`

| | series 3: ac44cf98 | series 3: now | series 1: ac44cf98 | series 1: 44e79fce |
| --- | --- | --- | --- | --- |
| no exchange: lost | 3.6, 2.3, 2.1 | 2.2, 2.0, 2.5 | 9.7, 9.3, 5.0 | 2.4, 4.8, 4.1 |
| sockets: p50 | 4.50, 4.36, 4.38 | 4.32, 4.09, 4.44 | 4.23, 5.37, 5.03 | 3.96, 5.32, 5.03 |
| p99 | 6.76, 5.50, 5.86 | 5.68, 5.29, 5.79 | 9.31, 9.02, 8.27 | 5.49, 9.05, 7.64 |
| lost | 9.07, 6.11, 6.54 | 6.45, 5.75, 6.62 | 17.8, 15.8, 10.6 | 6.58, 10.7, 9.12 |
| **store:** p50 | 6.77, 6.29, 6.13 | **4.94, 4.85, 5.45** | 6.73, 7.82, 7.44 | 4.79, 6.27, 6.05 |
| p99 | 12.7, 11.6, 11.7 | **7.78, 7.82, 8.59** | 13.8, 14.7, 13.8 | 8.69, 10.5, 11.0 |
| lost | 16.1, 11.1, 11.0 | **9.57, 9.08, 11.2** | 25.3, 19.1, 16.2 | 10.4, 14.6, 13.7 |
| nodes' CPU an exchange | 3.04, 2.87, 2.77 | **2.17, 2.14, 2.30** | 3.09, 3.47, 3.36 | 2.21, 2.81, 2.69 |
| stolen, % | 0.4, 0.0, 0.0 | 0.1, 0.0, 0.1 | 1.2, 0.6, 0.4 | 0.2, 0.3, 0.2 |
| store and handoffs: p50 | 6.32, 6.25, 6.09 | 4.79, 4.73, 5.01 | 6.47, 7.53, 7.66 | 5.02, 6.18, 5.73 |
| p99 | 11.7, 11.2, 11.1 | 7.63, 7.69, 8.04 | 12.5, 13.7, 14.1 | 9.23, 10.7, 9.90 |
| lost | 19.6, 17.6, 17.8 | 16.2, 15.7, 17.2 | 24.9, 23.5, 24.9 | 20.0, 23.1, 22.6 |

A third build took turns in series 3: the final code without standing connections, timed with only sockets and the store. Its p50 was 5.26, 5.28 and 5.48, its p99 8.49, 8.60 and 8.83, and it lost 10.3, 9.65 and 11.2.
Its nodes took 2.23, 2.19 and 2.19 ms of CPU, and its sockets had p50s of 4.39, 4.49 and 4.44. So on loopback standing connections gain 6% of the median and 9% of the p99, and the ranges overlap. They stay for [what they gain on real links](the-main-job-on-separate-machines.md).

### Where the time goes

The limit is the same exchange on the ranks' own sockets, with one copy and a backup, measured in the same run. Each column is of the run of series 3 with the middle p50.
A cell gives the ms into the median step at which half, 90% and the last of the ranks had ended the phase.

| | all give: ac44cf98 | now | a quarter give: ac44cf98 | now |
| --- | --- | --- | --- | --- |
| the put has returned | 4.2, 6.0, 8.3 | 3.4, 4.8, 6.0 | 2.1, 3.0, 3.5 | 1.8, 2.6, 3.0 |
| the consumer has the handle | 5.7, 7.5, 9.5 | 4.5, 5.8, 6.5 | 2.7, 3.7, 4.1 | 2.4, 3.1, 3.4 |
| it has fetched | 6.3, 8.3, 10.4 | 4.9, 6.2, 6.9 | 3.2, 4.2, 4.6 | 2.8, 3.7, 4.0 |
| it has checked | 6.6, 8.5, 10.6 | 5.2, 6.4, 7.1 | 3.4, 4.4, 4.8 | 3.0, 3.8, 4.2 |
| **the limit** | 4.5, 5.0, 5.2 | 4.6, 5.2, 5.4 | 1.8, 2.2, 2.4 | 1.8, 2.1, 2.3 |

| % of the cores' time | programs | kernel | interrupts | disk | stolen | idle | the nodes, among those |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 30.7 | 65.9 | 0.4 | 0 | 0.0 | 3.1 | 2.9 |
| now | 31.2 | 66.6 | 0.3 | 0 | 0.1 | 1.9 | 2.2 |
| sockets | 27.5 | 71.2 | 0.4 | 0 | 0.1 | 0.9 | 0.1 |

These shares are of whole steps, and were not measured for the exchange alone. The ranks' computing reads a thread's clock in a loop, which is a system call, so most of it counts as the kernel's.

**Why the last were last:** a node's thread was ready, and waited for the scheduler's tick behind a rank that had begun to compute. [A trace showed that](../decisions/stepping-ranks.md); these runs had none.
In a full step, the time from 90% to the last fell from 2.1 to 0.7 ms, where sockets have 0.2. A step in which a quarter give is still 1.7 to 1.9 times its limit.

## `counts`

| | series 3: ac44cf98 | series 3: now | series 1: ac44cf98 | series 1: 44e79fce |
| --- | --- | --- | --- | --- |
| thousands of handoffs a second | 199.8, 199.8, 199.8 | 199.9, 200.0, 198.6 | 199.8, 197.5, 197.5 | 196.6, 199.1, 197.1 |
| direct exchange: p50 | 14.0, 11.5, 12.2 | 13.3, 13.3, 22.5 | 13.4, 30.5, 27.0 | 29.6, 22.8, 30.3 |
| p99 | 34.5, 22.1, 23.5 | 24.6, 27.0, 49.6 | 33.4, 67.5, 65.3 | 64.6, 43.8, 66.3 |
| longest | 53, 32, 32 | 33, 47, **3,405** | 45, 166, 115 | 79, **1,838, 539** |
| its fetch: p50 | 1.20, 1.11, 1.11 | 1.56, 1.55, 1.59 | 1.20, 1.96, 1.36 | 2.37, 1.71, 2.17 |
| relayed exchange: p99 | 57.3, 38.7, 41.5 | 45.0, 44.7, 80.6 | 50.5, 126, 138 | 124, 81.8, 125 |
| sockets beside the load: p99 | 16.1, 12.8, 13.8 | 14.5, 15.8, 29.9 | 13.6, 41.8, 37.9 | 38.2, 28.5, 37.0 |
| the nodes' cores | 13.7, 13.9, 13.8 | 13.8, 13.7, 13.2 | 13.7, 13.8, 13.2 | 13.5, 13.7, 13.7 |
| the workers' cores | 16.2, 16.7, 16.5 | 16.5, 16.4, 16.3 | 15.8, 17.0, 16.1 | 16.4, 16.9, 16.7 |
| stolen, % | 0.1, 0.1, 0.1 | 0.1, 0.2, 2.8 | 0.6, 0.4, 2.0 | 0.5, 0.7, 1.5 |

The p99 follows the machine: in series 3 it was 1.73 times that of the sockets beside it before, and 1.70 now. Two things may be worse, and we have not found the cause of either.

- **The fetch's median is 0.4 ms longer,** in each turn of series 3.
- **One producer falls behind more often.** An exchange started 0.4 to 4 s late in five of the newer builds' eight runs, with 0.7 to 7% stolen. That was seen in two of ac44cf98's nine, with 8 and 31% stolen.
  Wherever we printed the worker, it was the same one, and the load's longest put was longer still. We think that it is the busiest owner, whose 60 blocking puts a second fill its time once each takes 17 ms.

### Where the time goes

The limit is the same exchange on plain sockets with a backup, on the idle machine: 1.2 ms, and 1.9 at p99. Beside the load those sockets take 5.4 and 5.7 ms. Each column is of the run of series 3 with the middle p99.

| a phase's length | half, 90%, last: ac44cf98 | now | mean of the slowest 1%: ac44cf98 | now |
| --- | --- | --- | --- | --- |
| until the producer starts | 0.7, 1.7, 10.5 | 0.7, 1.7, 6.5 | 2.7 | 1.1 |
| put | 6.7, 10.7, 24.5 | 7.2, 11.9, 33.6 | 14.5 | 16.1 |
| handoff | 2.3, 4.7, 15.1 | 2.5, 5.3, 13.8 | 5.8 | 6.7 |
| fetch | 1.1, 2.7, 8.7 | 1.6, 3.5, 11.8 | 3.3 | 4.1 |
| check | 0.3, 1.7, 8.4 | 0.3, 1.5, 9.9 | 1.2 | 2.4 |
| **all** | 12.2, 17.3, 31.5 | 13.3, 20.0, 46.8 | 27.5 | 30.5 |

| % of the cores' time | programs | kernel | interrupts | disk | stolen | idle | nodes' loops and workers that wait for a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 61.1 | 28.7 | 6.6 | 0 | 0.1 | 3.5 | 36 and 107 threads |
| now | 60.6 | 28.4 | 6.4 | 0 | 0.2 | 4.5 | 37 and 108 threads |

**Why the last were last:** they queued for cores. Every phase is longer in the slowest 1%, and no host was in more than a tenth of the tail.

## Other loads

**Series 2 was noisy.** In ac44cf98's turns the cores waited 427, 525 and 162 s for their host, and in the newer build's 73, 918 and 99 s. So we discount all three of ac44cf98's, except for loads during which little was stolen.
The newer build's second turn passed our limit of 400 s, where the others took 322 to 346, and printed nothing. The stolen time can explain that, but we can't rule out a hang.

| | ac44cf98 | 5a78af16 |
| --- | --- | --- |
| `full`: stolen, % | 5.0, 0.0, 3.4 | 0.1, 0.1 |
| CPU seconds a GiB | 3.79, 2.80, 3.28 | 2.93, 3.02 |
| values of 1 GB | 266, 670; 514, 341; 253, 539 | 280, 336; 213, 361 |
| values of 2 GB | 2,574, 1,032; 1,929, 385; 2,522, 769 | 408, 688; 626, 646 |
| the longest 1 MB exchange | 188, 33, 79 | 33, 32 |
| `burst --duration 9`: stolen, % | 0.3, 0.0, 2.0 | 1.5, 0.5 |
| p99 (two transfers') | 156 (78), 118 (72), 207 (80) | 152 (82), 126 (77) |
| `bound`, 64 KB: stolen, % | 1.8, 0.6, 7.6 | 1.1, 1.9 |
| p50 (sockets') | 3.93 (0.64), 3.39 (0.61), 3.74 (0.63) | 3.31 (0.65), 3.68 (0.68) |
| p99 (sockets') | 10.6 (3.0), 8.8 (1.4), 49.1 (3.6) | 8.1 (2.1), 7.8 (7.2) |
| `bound`, 4 MB: stolen, % | 2.2, 1.8, 0.4 | 1.8, 1.5 |
| p50 (sockets') | 18.8 (21.8), 19.4 (20.1), 18.0 (18.9) | 14.2 (18.8), 16.3 (21.3) |
| p99 (sockets') | 30.7 (42.7), 29.8 (28.1), 29.5 (31.6) | 23.3 (26.6), 24.5 (31.3) |
| `bound`, 24 ranks: stolen, % | 1.4, 0.1, 0.0 | 2.6, 1.1 |
| p50 (sockets') | 7.70 (3.59), 6.56 (3.64), 6.33 (3.22) | 6.84 (3.81), 6.57 (4.09) |
| p99 (sockets') | 14.6 (6.6), 10.0 (4.8), 9.8 (4.6) | 15.4 (9.2), 10.9 (7.4) |
| a lone exchange's p50: 64 KB | 0.93, 0.69, 0.71 | 0.70, 0.68 |
| 1 MB | 1.66, 1.15, 1.11 | 1.43, 1.17 |
| 16 MB | 7.21, 6.32, 6.23 | 6.47, 6.68 |
| `stream --duration 4`, a write's p50 with 3 / 40 fields: Python | 8.4 / 7.6, 6.3 / 6.6, 7.5 / 7.6 | 7.4 / 7.4, 8.5 / 9.3 |
| asyncio | 6.1 / 6.1, 6.3 / 6.3, 7.5 / 5.8 | 6.5 / 6.5, 6.2 / 7.1 |
| C | 7.3 / 8.5, 6.8 / 7.8, 7.3 / 8.4 | 5.9 / 7.1, 7.3 / 8.2 |
| `counts --duration 15`: stolen, % | 8.1, 31.5, 3.8 | 1.8, 6.8 |
| p50 (p99) | 21 (121), 137 (1,210), 17 (47) | 16 (48), 27 (69) |
| thousands of handoffs a second | 198.1, 187.4, 200.0 | 200.1, 197.3 |

Here `bound` ran for 3 s, with only sockets and the store. Lone exchanges are those of `bench/compare/pair_moorings.py`, back to back. Streams had at most 0.3% stolen, and a plain copy of their tiles took 6.4 to 9.6 ms.
**Fortran writers were not timed.** With both builds the readers got no step, and we did not see why. We had not checked that our Fortran program compiled.

## On a second machine

Two more turns of 66f4b24a and ac44cf98 ran on other 32 AMD cores, under Linux 7.3, with the newer build first and the same seeds for both. Stolen time was not noted. All held the rate, and passed the gate with no error.

| | ac44cf98 | now |
| --- | --- | --- |
| `counts --duration 15`: p50 | 21.9, 15.1 | 12.5, 19.4 |
| p99 (sockets' beside it) | 91 (35), 81 (22) | 58 (19), 86 (32) |
| longest | 141, 122 | 90, 229 |
| `full --duration 24`: CPU seconds a GiB | 2.99, 2.61 | 2.76, 2.76 |
| the longest 1 MB exchange | 11, 49 | 15, 9 |

So the late producer did not show there, and `full` again shows no gain in CPU.

## An objection under overload

While 28 tests at once shared 16 cores, the audit's short run of a crowd objected to a `publish` of 5.5 s with no fault near. That was cf27c91d, and its record says that nodes mostly waited for cores.
The run passed alone, and in both whole runs of the tests. A [like objection](testing-the-fixes-after-ac44cf98.md) came before these changes. We deleted the record by mistake, so the cause is not known.
