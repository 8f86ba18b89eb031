---
topic: Knowing that it works
summary: "Release 0.2.0, and the builds between it and those series."
---

# Earlier figures

These were the published figures until [all were taken again](figures-with-direct-messages.md). *Now* means a build of that time: the full load, `handoffs` and the 512 hosts had direct messages, and the rest did not.

These figures were taken over loopback on 32-core AMD virtual machines that ran nothing else, with default settings and fresh data, and every fetched byte was checked.
[One benchmark](../../bench/README.md) drove this build (*now*) and an older one in turn, three times each. Lists are in the order run, and verdicts go by the median.
Every load passed its memory gate, and none without a fault had an error.

## At full load

`counts` has 1,000 Python workers, 200,000 handoffs a second and 3 million handles. The waits are those of the direct 1 MB exchange.
The runs took 15 s (600 exchanges) on 60 nodes, and 8 to 10 s on 4.

| ms | p50 | p99 | maximum | any handoff's p99 | busy cores |
| --- | --- | --- | --- | --- | --- |
| 60 nodes, f7ed91f | 26, 15, 13 | 67, 42, 38 | 902, 91, 50 | 30, 19, 15 | 28.3, 28.5, 29.3 |
| 60 nodes, now | 16, 8.4, 7.9 | 58, 27, 25 | 215, 44, 41 | 10, 3.6, 3.1 | 28.5, 28.3, 27.9 |
| 4 nodes, f7ed91f | 5.6, 4.8, 4.3 | 13, 9.7, 7.6 | 26, 22, 17 | 4.9, 3.0, 2.2 | 22.3, 22.4, 22.0 |
| 4 nodes, now, with `--no-direct`, not in turn | 5.6, 6.8 | 11, 14 | 20, 17 | 2.8, 3.8 | 22.9, 23.3 |

- On 60 nodes the p99 is 0.64 of f7ed91f's, on 28 cores. The targets, a third and 21, are **missed**. [Direct messages](../superseded/direct-delivery.md) took the nodes from 14 cores to 6, and the workers from 16 to 22.
- On 4 nodes the target, half of f7ed91f's p99, is **missed**, and this build is the slower.
- On 60 nodes every run held the rate. A handoff took at most 0.082 bookkeeping messages and 14.6 bytes, and a handle 102 bytes of node memory. From the last drop to free took at most 0.94 s at p99. The limits, 0.1, 40, 128 and 2 s, are kept.
- In [one run each](../decisions/burst.md#a-host-that-fails-at-full-load), the others' worst wait was 188 ms with one of 60 hosts killed, and 453 and 479 ms with one of 60 or of 4 paused for 10 s.
- With one of 4 hosts killed, the others' worst wait was 91, 103 and 144 ms. The target, 1 s, is met. That host's load goes with it: these runs averaged 109,000 handoffs a second, and each had 750 `PeerGone` errors.

## Many workers on a host

In `burst`, 128 ranks on each of 4 hosts put 1 MB and four small fields at one instant. Each run timed 6 steps, and each rate is of 3 s.

| figure | 358d5260 | now | target | |
| --- | --- | --- | --- | --- |
| `burst`: p50, ms | 210, 198, 195 | 153, 133, 145 | | |
| p99 | 311, 277, 257 | 200, 175, 194 | | |
| maximum | 320, 283, 263 | 208, 178, 204 | | |
| p99 of the steps in which the stores grew, the warm-up's too | 336, 327, 329 | 311, 280, 298 | | |
| p99 over that of two transfers on plain sockets (83, 73, 73 ms) | | 2.4, 2.4, 2.7 | 1.5 | **missed** |
| `burst --fused`: p50, ms | | 131, 130, 123 | | |
| p99 | | 152, 163, 149 | | |
| maximum | | 155, 167, 151 | | |
| p99 of the steps in which the stores grew | | 275, 318, 276 | | |
| p99 over that of one transfer (50, 41, 51 ms) | | 3.0, 3.9, 2.9 | 1.5 | **missed** |
| `puts`: 1 KB puts on one node, thousands a second | 31, 29, 29 | 43, 42, 44 | 60 | **missed** |
| `handoffs`: single ones through one node, thousands a second | 319, 299, 286 | 565, 613, 540, not in turn | 500 | met |

## One exchange at a time

*Plain* is `put`, `send` and `fetch`. *Aimed* adds `to=`, and *fused* sends the put's future.

| each run's median, ms | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| 358d5260, plain | 0.94, 1.02, 1.07 | 3.0, 3.1, 2.8 | 21, 20, 19 | 74, 72, 80 |
| 358d5260, aimed | 0.77, 0.75, 0.80 | 1.8, 1.8, 1.5 | 12, 12, 11 | 60, 68, 54 |
| one socket, beside those | 0.068, 0.072, 0.076 | 0.50, 0.54, 0.59 | 6.4, 3.4, 4.8 | 31, 26, 25 |
| now, plain | 0.79, 0.72, 0.73 | 2.6, 2.4, 2.4 | 13, 11, 12 | 73, 67, 59 |
| now, aimed | 0.50, 0.54, 0.48 | 1.8, 1.5, 1.5 | 7.6, 7.2, 7.1 | 31, 45, 53 |
| now, fused | 0.62, 0.55, 0.56 | 1.8, 1.6, 1.5 | 7.0, 6.5, 7.3 | 49, 43, 55 |
| now, fused with `--poll` | 0.23, 0.18, 0.19 | 1.14, 0.99, 0.98 | 8.0, 6.7, 7.5 | 51, 52, 49 |
| one socket, beside those | 0.075, 0.072, 0.080 | 0.57, 0.53, 0.53 | 7.0, 3.5, 4.3 | 43, 40, 27 |

| now, over the same run's socket (target) | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| plain | 9.9 (17): met | 4.6 (3.5): **missed** | 2.8 (1.1): **missed** | 1.7 (0.9): **missed** |
| fused | 7.6 (9): met | 2.9 (2.2): **missed** | 1.7 (0.6): **missed** | 1.15 (0.55): **missed** |
| fused with `--poll` | 2.4 (3): met | 1.9 (1.7): **missed** | 1.7 (0.6): **missed** | 1.3 (0.55): **missed** |

The socket's own time varies, by twofold at 16 MB. At 4 KB it was slow enough here that 358d5260 meets the plain target too, at 14. One at a time, a fused exchange is no quicker than an aimed one.

## Many hosts

`moorings bench scale` ran 512 nodes as processes, three times, with no older build beside them.

| figure | now | target | |
| --- | --- | --- | --- |
| a tenth pause for 5 s and die: the others' worst wait, s | 0.66, 0.22, 0.33 | 1 | met |
| their CPU in the next 40 s, over that with no fault | 1.08, 1.14, 1.08 | 3 | met |
| live hosts expelled, also in one run on four cores | none | none | met |
| median `connect`, `publish` and `lookup` among 10,240 names, ms | 3.2 to 3.7; 3.7 to 4.0; 3.9 to 4.4 | 5 each | met |

## Figures of release 0.2.0

These have not been taken again. *Before* is 84e6679. The sizes and `ensemble` are of [one series](../../bench/results/one-machine/r-release.txt) of three rounds, in which the two ran in turn.
Earlier series are in the journal, from [the first round](first-round-figures.md) and [the second](second-round-figures.md).

### From 1 MB to 2 GB

![One exchange at a time, beside Ray, MPI and a socket](../../bench/results/compare-sizes.png)

| median, ms | 1 MB | 16 MB | 128 MB | 2 GB |
| --- | --- | --- | --- | --- |
| 0.2.0 | 2.8 | 20 | 69 | 904 |
| 0.2.0, aimed with `to=` | 1.7 | 11 | 36 | 588 |
| before | 1.9 | 18 | 118 | 1,541 |
| Ray | 7.5 | 20 | 111 | 1,254 |
| MPI over TCP | 0.34 | 4.0 | 42 | 659 |

| time | before | 0.2.0 | target | |
| --- | --- | --- | --- | --- |
| 16 MB, 128 MB and 2 GB, over Ray's | 0.90, 1.07, 1.23 | 1.02, 0.62, 0.72 | 0.6 | **missed**. Aimed, it is 0.56, 0.32 and 0.47 |
| aimed, 1 MB to 2 GB, over MPI's | | 5.0, 2.8, 0.85, 0.89 | 2, 1.5, 1, 1 | met from 128 MB, though MPI's own runs differed by a half. **Missed** below |
| 128 MB and 2 GB after a rest, over back to back | 1.8, 1.75 | 1.14, 0.99 | 1.1 | **missed** at 128 MB |

**1 MB is slower than before,** by a half, and so is a step of 1,000 ranks: 351 ms against 221. In 0.2.0 every byte is sealed, no transfer runs on the node's loop, and the consumer is not guessed. [The journal](../decisions/small-transfers.md) has where the time goes.

### Ordinary Python, and long runs

`ensemble`, the full load in ordinary Python, held 200,000 a second on 60 nodes, at 3.2 times the floor's p99, in one run. Before, it reached 92,000 to 206,000, with waits of seconds. On an overloaded machine it takes 0.22 bookkeeping messages for a handoff.

**[An hour on separate machines](separate-machines.md#the-releases-hour) did not hold the rate,** on 60 or on 8: it averaged 186,000 and 189,000 a second, and both runs missed the benchmark's memory gate.
The busiest worker makes 60 puts a second, one after another, and on those links it fell minutes behind. There was no error, the nodes' memory did not grow, and all of it came back at the end.
Twenty minutes on 60 other machines held the rate and passed the gate, at 1.5 times the floor's p99.

### When a host fails or is slow

These figures and the next were taken as each part was built, and mostly not again on the release.

| figure | before | 0.2.0 | target | |
| --- | --- | --- | --- | --- |
| [longest wait of a ticket call](repair-figures.md), on a busy machine | 31 s, or for good | 2.8 to 4.2 s | 5 s and the copying | met |
| values lost when two hosts die 10 s apart | 11% | none | none | met |
| [a bystander at 100 Mbit/s](../decisions/slow-hosts.md#on-separate-machines): p99 of 1 MB over that without it, on separate machines; one run | 5.8 | 0.7 | 1.5 | met, as with lost packets. **Missed** in [two runs of five](../decisions/slow-hosts.md#a-second-attempt) with a starved CPU. A fetch from an owner that loses packets meets it, but that host's messages don't |
| [longest wait of a message across a cut](../decisions/detours.md), on a busy machine | the whole cut | 1.1 to 1.8 s | 3 s | met |
| a host killed, or paused for 10 s, at full load on 60 nodes: worst wait of the others; one run each | | 309 and 725 ms | 1 s | met |
| on 4 nodes: paused for 20 s | | 5.7, 3.2, 1.8 s | 1 s | **missed**: the load [does not fit](../decisions/four-hosts.md#the-load-does-not-fit) in the benchmark's 4 GB a node. With 8 GB, 1.09 s on a busy machine |
| one of 60 separate machines lost at full load: worst wait of the others; one run | | 230 ms | 1 s | met |
| one of four separate machines paused for 20 s; killed | | 0.5, 0.6, 1.4 s; 2.4, 5.3 s | 1 s | **missed** in three runs of five. On full links [the busiest workers fall behind](../decisions/four-hosts.md#one-worker-that-cant-keep-up), by up to 16 s with no fault |

### Other figures

| figure | 0.2.0 | to keep | |
| --- | --- | --- | --- |
| 1 MB exchange at half of Ray's highest rate, p99 | 4.4, 4.1, 4.8 ms; Ray 21, 18, 55 | about 1/5 | 1/4.8 at the median |
| relay from Python | 2.7 million a second: 295, 308, 311 × Ray | 300 × | kept. It was 3.5 million on another machine |
| relay from native workers | 2.9, 3.1, 2.3 million a second | 2 million | kept |
| last drop to free over 64 MB, p99 | 35 ms | 250 ms | kept |
| 1 GB put and read on one host, time over Ray's | 2.7 | 1.25 | **missed**: ours waits for a backup |
| separate machines, aimed, 1, 16 and 128 MB, over one raw transfer; one run | 1.21, 1.02, 0.75 | 1.5, 1.15, 1.15 | met |
| 256 MB to 24 separate machines, over the slowest raw transfer | 0.70, 0.73, 0.61 | 1.5 | kept |
| fetch on the same host, 1 MB and 2 GB; one run | 50 and 69 µs | within 2 × | kept |

10,000 simulated workers were last run [just after the new recovery](../decisions/simulation.md#six-hundred-hosts-again).

## The full load before direct messages

On 60 nodes the p99 was 41 ms, or 0.98 of f7ed91f's, on 29.5 cores. In turn on a 32-core Intel machine, for 15 s each, f7ed91f took 4.2, 4.0 and 5.5 ms, and the newer build 5.3, 4.9 and 6.7. On 4 nodes there, they took 6.4, 4.9 and 4.3, and 4.4, 6.8 and 4.1.
