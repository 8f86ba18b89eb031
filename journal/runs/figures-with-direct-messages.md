---
topic: Knowing that it works
summary: "Every run of four series, in which the p99 at full load gained nothing."
---

# Figures with direct messages

Four series, each on a fresh 32-core AMD EPYC virtual machine, so compare only within one. In each, `bench/any_build.py` drove an older build and the new one in turn, three times, the older first.
Lists are in the order run, and waits are in ms. Every load that has a memory gate passed it, and none without a kill had an error.
Before each series, other processes touched 64 GB, since first runs on such machines had been slow.

*Waited* is how many seconds the machine's cores waited for its host's, over all the loads of a turn. The new build's turns are longer in series 2 to 4.

| series | the new build | older | waited, older | waited, new |
| --- | --- | --- | --- | --- |
| 1 | "Mend two tests that a reading found weak, and say how teams and saves refuse" | f7ed91f | 11, 10, **431** | 24, 32, **376** |
| 2 | "End the range of batching below the rates at which datagrams won" | 358d5260 | 32, 36, 2 | 89, 40, 6 |
| 3 | "Say in the README that a ready line does not vouch for a silent node" | 1f32ede, the baseline | 34, 29, 12 | 63, 162, 172 |
| 4 | "Send datagrams at any rate again" | f7ed91f | 76, 2, 57 | 50, 89, 37 |

The third round of series 1 was starved. The first two of series 2 waited for 9 to 21% of the CPU time that they used.
The builds of series 1 to 3 had [a rule that was then removed](../superseded/direct-delivery.md#on-few-nodes-it-lost). It acted from 25,000 handoffs a second on a node, so it bears on `handoffs` and on `counts` on 4 nodes, the faults there included.

## `counts`, for 15 s

| series, nodes, build | p50 | p99 | maximum | three relays' p99 | any handoff's p99 | loaded floor's p99 | thousands a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 60, f7ed91f | 15, 15, 98 | 40, 39, 523 | 60, 47, 2,467 | 51, 57, 801 | 17, 18, 247 | 9.6, 7.5, 54 | 200.0, 199.8, **192.7** |
| 1, 60, new | 7.3, 18, 119 | 23, 96, 667 | 38, 1,600, 12,140 | 28, 131, 702 | 3.4, 17, 192 | 13, 32, 179 | 199.9, **197.8**, **187.9** |
| 1, 4, f7ed91f | 5.1, 5.2, 19 | 11, 11, 104 | 28, 25, 162 | 17, 17, 150 | 3.4, 3.7, 38 | 3.5, 4.1, 19 | 200.1, 200.0, 200.0 |
| 1, 4, new | 9.7, 8.6, 60 | 26, 17, 447 | 47, 22, 647 | 34, 23, 665 | 6.6, 4.6, 172 | 10, 7.3, 63 | 199.9, 199.9, **197.0** |
| 3, 60, baseline | 14, 15, 11 | 45, 46, 31 | 67, 82, 50 | 60, 69, 44 | 12, 14, 8.7 | 9.8, 11, 7.9 | 200.0, 200.0, 200.0 |
| 3, 60, new | 21, 17, 16 | 144, 66, 102 | 3,484, 92, 3,748 | 196, 72, 92 | 28, 8.6, 10 | 56, 19, 23 | **196.6**, **197.9**, 198.5 |
| 4, 60, f7ed91f | 17, 13, 20 | 46, 33, 52 | 72, 56, 131 | 71, 44, 77 | 21, 14, 24 | 12, 8.4, 14 | 199.7, 199.9, 199.7 |
| 4, 60, new | 13, 8.2, 11 | 55, 30, 50 | 100, 58, 82 | 56, 32, 50 | 6.6, 3.8, 5.2 | 20, 16, 17 | 199.3, 200.1, 199.8 |
| 4, 60, `--no-direct` | 15, 28, 18 | 38, 73, 40 | 56, 2,555, 53 | 47, 97, 56 | 18, 28, 17 | 11, 29, 16 | 200.1, 198.3, 199.9 |
| 4, 4, f7ed91f | 9.4, 4.5, 10 | 34, 9.5, 47 | 81, 16, 80 | 66, 12, 76 | 14, 2.6, 18 | 7.0, 3.5, 8.1 | 199.9, 199.9, 199.9 |
| 4, 4, new | 14, 22, 14 | 44, 61, 84 | 74, 1,953, 571 | 47, 71, 74 | 6.5, 13, 9.3 | 14, 18, 17 | 199.8, **196.9**, 199.9 |

The last four columns below give the worst of the three runs.

| series, nodes, build | nodes' cores | workers' | all | bookkeeping messages a handoff | their bytes | bytes a handle | drop to free, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 60, f7ed91f | 14.0, 13.9, 11.3 | 14.5, 14.3, 12.2 | 28.8, 28.3, 29.0 | 0.079 | 14.3 | 94 | 973 |
| 1, 60, new | 5.5, 6.2, 7.3 | 22.0, 22.1, 19.1 | 27.7, 29.3, 30.4 | **0.23** when starved, else 0.082 | 18.2 | 124 | 1,029 |
| 1, 4, f7ed91f | 6.7, 6.7, 5.8 | 16.1, 16.3, 15.1 | 22.5, 22.6, 23.7 | 0.022 | 10.1 | 63 | 79 |
| 1, 4, new | 6.3, 6.4, 5.3 | 18.6, 18.4, 16.4 | 25.5, 24.7, 27.3 | 0.023 | 10.1 | 73 | 270 |
| 3, 60, baseline | 12.3, 12.4, 12.9 | 14.5, 14.9, 14.9 | 27.5, 28.1, 28.0 | 0.078 | 13.5 | 184 | 846 |
| 3, 60, new | 6.2, 5.8, 5.9 | 21.6, 21.8, 21.8 | 29.4, 28.9, 28.9 | 0.083 | 14.5 | 109 | 896 |
| 4, 60, f7ed91f | 13.7, 14.3, 13.7 | 14.6, 14.7, 14.9 | 28.8, 29.4, 29.2 | 0.079 | 14.2 | 89 | 845 |
| 4, 60, new | 5.9, 5.6, 5.6 | 22.0, 22.1, 22.5 | 28.5, 28.1, 28.3 | 0.082 | 14.6 | 109 | 866 |
| 4, 60, `--no-direct` | 13.1, 13.0, 13.4 | 15.3, 16.4, 16.3 | 28.5, 29.8, 30.0 | 0.080 | 14.5 | 107 | 977 |
| 4, 4, f7ed91f | 6.5, 6.7, 6.4 | 16.0, 16.0, 16.3 | 22.8, 22.4, 23.3 | 0.019 | 10.1 | 63 | 76 |
| 4, 4, new | 3.1, 3.4, 3.4 | 24.1, 24.6, 24.4 | 27.6, 29.1, 28.5 | 0.029 | 10.2 | 72 | 72 |

**These runs show no gain in the exchange's p99.** The [0.64 of f7ed91f's](../superseded/direct-delivery.md#at-full-load) that we first saw on 60 nodes did not repeat: it was 2.4 in series 1 and 1.08 in series 4, and 2.3 times the baseline's in series 3.
In series 4, direct messages took a third off the median, and two thirds off a handoff's p99. The floor beside the new build is slower too, so we guess that the tail is the queue for a core. We did not find the cause of the single waits of seconds.

### A host fails (series 3, one run each)

| | p50 | p99 | the others' worst wait | thousands a second | `PeerGone` errors | fullest store |
| --- | --- | --- | --- | --- | --- | --- |
| one of 60 killed | 20 | 97 | 218 | 188 | 984 | 15% |
| one of 60 paused for 10 s | 10 | 73 | 165 | 192 | 0 | 18% |
| one of 4 killed | 5.1 | 58 | 103 | 111 | 750 | 97% |
| one of 4 paused for 10 s | 4.5 | 19 | 51 | 140 | 0 | 100% |

The fault comes 5 s into the 15, so no timed exchange starts after the paused host's return, or the dead one's expulsion. A pause of 20 s on 4 nodes, which [missed the target before](../decisions/four-hosts.md), was not run.

## Many workers on a host (series 2)

| | 358d5260 | new | new, fused |
| --- | --- | --- | --- |
| `burst`, 6 steps: p50 | 200, 319, 204 | 150, 147, 128 | 101, 83, 88 |
| p99 | 260, 562, 295 | 284, 243, 161 | 122, 114, 122 |
| maximum | 264, 581, 300 | 298, 251, 165 | 128, 117, 127 |
| p99 of the steps in which the stores grew | 807, 401, 391 | 492, 290, 254 | 230, 280, 234 |
| of the others | 260, 562, 283 | 258, 245, 156 | 122, 129, 125 |
| plain sockets' p99, two transfers | 99, 90, 72 | 77, 78, 76 | 84, 86, 70 |
| one transfer | 51, 42, 47 | 41, 42, 43 | 45, 42, 42 |
| `puts`, 3 s: thousands a second | 31, 28, 30 | 47, 68, 65 | |
| the node's µs for each | 60, 63, 59 | 36, 26, 28 | |
| `handoffs`, 3 s: thousands a second | 283, 328, 362 | 288, 275, 558 | |
| the node's µs for each | 6.9, 6.1, 5.5 | 6.3, 5.4, 1.8 | |

In series 4, without that rule, `handoffs` made 576, 529 and 578 thousand, at 1.7, 1.8 and 1.7 µs.

## One exchange at a time

358d5260, and the new build's 4 KB, are of series 2. The new build's other sizes failed there for want of `mpirun`, and are of series 3, which had Open MPI 5.

| each run's median | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| 358d5260, plain | 1.05, 0.95, 0.88 | 3.4, 3.3, 2.6 | 24, 22, 22 | 86, 112, 68 |
| one socket, beside it | 0.087, 0.064, 0.063 | 0.58, 0.52, 0.52 | 4.9, 3.4, 4.7 | 39, 41, 25 |
| new, plain | 0.64, 0.71, 0.65 | 1.71, 1.78, 1.63 | 10.9, 9.1, 10.8 | 47, 30, 28 |
| aimed | 0.47, 0.61, 0.45 | 1.13, 1.11, 0.96 | 7.4, 7.5, 6.8 | 29, 29, 28 |
| fused | 0.41, 0.34, 0.44 | 1.14, 1.08, 1.00 | 7.1, 7.4, 6.7 | 28, 29, 29 |
| fused with `--poll` | 0.16, 0.11, 0.13 | 0.76, 0.89, 0.72 | 8.5, 6.6, 6.8 | 33, 30, 31 |
| one socket, beside those | 0.076, 0.093, 0.071 | 0.53, 0.55, 0.53 | 4.2, 4.3, 3.7 | 32, 41, 32 |
| one more run: plain; Ray; socket | | 1.62; 6.5; 0.56 | 11.2; 20.8; 7.6 | 47; 114; 36 |
| another: fused; MPI; socket | | 1.12; 0.24; 0.54 | 7.0; 4.2; 5.2 | 30; 34; 39 |

The transpose on 128 ranks, in one run of five rounds: the plan took 131 (128 to 149, and 375 the first time), and `Alltoallv` 108 (102 to 162, and 155).

## Scale (series 3)

| row | runs |
| --- | --- |
| `idle`, 60 and 512 hosts | Started in 0.38 and 4.7 s. A node had 243 and 51 sockets, and 0.37 and 0.38% of a core. |
| `all-to-all`: the nodes' CPU for a value | 1.46 and 1.52 on 12 hosts, with no view. 2.38 twice on 120, with 3 views. |
| `release` | 3.7 and 2.2 s, with stalls of 85 and 137. |
| `repair` | 7.5 and 7.7 s, with stalls of 6 and 11. |

`failure`, `overload` and `names` had been [taken just before](../decisions/overload.md#on-512-hosts), and were not run again.

## As the manual last gave them

These stood on the page of performance until direct delivery was removed.

### At full load

`counts` has 1,000 Python workers, 200,000 handoffs a second and 3 million handles. The waits are those of 600 exchanges of 1 MB in 15 s. One benchmark drove this build and the earlier f7ed91f in turn.

| ms | p50 | p99 | maximum | any handoff's p99 | busy cores |
| --- | --- | --- | --- | --- | --- |
| 60 nodes | 13, 8.2, 11 | 55, 30, 50 | 100, 58, 82 | 6.6, 3.8, 5.2 | 28 |
| with `--no-direct` | 15, 28, 18 | 38, 73, 40 | 56, 2,555, 53 | 18, 28, 17 | 30 |
| f7ed91f | 17, 13, 20 | 46, 33, 52 | 72, 56, 131 | 21, 14, 24 | 29 |
| 4 nodes | 14, 22, 14 | 44, 61, 84 | 74, 1,953, 571 | 6.5, 13, 9.3 | 29 |
| f7ed91f | 9.4, 4.5, 10 | 34, 9.5, 47 | 81, 16, 80 | 14, 2.6, 18 | 23 |

- On 60 nodes the p99 is 1.08 times f7ed91f's. The targets, a third and 21 cores, are **missed**.
- On 4 nodes it is 1.8 times. The target, a half, is **missed**.
- In another series on 60 nodes, the first working version did better: 45, 46 and 31 ms, against 144, 66 and 102.
- The rate counts as held from 198,000. That is met, but for one run on 4 nodes and two of that other series, at about 197,000.
- A handoff took at most 0.082 bookkeeping messages and 15 bytes, and a handle 110 bytes. From last drop to free, the p99 was under 0.9 s. The limits, 0.1, 40, 128 and 2 s, are met, as is the memory gate.
- With a host killed, or paused for 10 s, the others' worst wait was 218 and 165 ms on 60 nodes, and 103 and 51 on 4, in one run each. The target, 1 s, is met. That host's load stops with it.

### Many workers on a host

In `burst`, 128 ranks on each of 4 hosts put 1 MB and four small fields at one instant, six times. Each rate is of 3 s.

| figure | result | target |
| --- | --- | --- |
| `burst`: p50; p99; maximum, ms | 150, 147, 128; 284, 243, 161; 298, 251, 165 | |
| p99 while the stores grow | 492, 290, 254 | |
| p99 over two transfers' on plain sockets | 3.7, 3.1, 2.1 | 1.5: **missed** |
| `burst --fused`: p50; p99; maximum | 101, 83, 88; 122, 114, 122; 128, 117, 127 | |
| p99 while the stores grow | 230, 280, 234 | |
| p99 over one transfer's | 2.7, 2.7, 2.9 | 1.5: **missed** |
| one node's 1 KB puts, thousands a second | 47, 68, 65 | 60: met |
| its single handoffs, likewise | 576, 529, 578 | 500: met |

### One exchange at a time

*Plain* is `put`, `send` and `fetch`. *Aimed* adds `to=`, and *fused* sends the put's future. These are medians of three runs, with targets in brackets.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| one socket, ms | 0.076 | 0.53 | 4.2 | 32 |
| plain, over that | 8.6 (17): met | 3.2 (3.5): met | 2.5 (1.1): **missed** | 0.94 (0.9): **missed** |
| aimed | 6.2 | 2.1 | 1.7 | 0.88 |
| fused | 5.4 (9): met | 2.0 (2.2): met | 1.7 (0.6): **missed** | 0.90 (0.55): **missed** |
| fused with `--poll` | 1.8 (3): met | 1.4 (1.7): met | 1.6 (0.6): **missed** | 0.94 (0.55): **missed** |
| plain over Ray, one run | | 0.25 (0.5): met | 0.54 (0.5): **missed** | 0.41 (0.5): met |
| fused over MPI on TCP, one run | | 4.6 | 1.7 (1): **missed** | 0.86 (1): met |

Neither Ray nor MPI keeps a backup. In one run, 128 ranks transposed 472 MB and back in 131 ms by a plan, and 108 by `Alltoallv`.
