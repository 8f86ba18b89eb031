---
topic: Knowing that it works
summary: "Every series up to 84e6679."
---

# The first round's figures

This was the page on performance at 84e6679, with [slack](../superseded/slack.md) and the first round's targets. [The present figures](../../docs/reference/performance.md).

Moorings holds the full load, and passes handles over 300 times as fast as Ray. At full load, the p99 wait of a 1 MB exchange was 13.5, 16.9 and 16.9 ms in three runs, against the baseline's 28 to 46.
**That wait meets none of its three targets in every run.** It is 1.88 to 2.01 times that of plain sockets under the same load, where the target is 2. It is 3.8 to 14 times that of idle sockets, and not 3. Beside Ray it is 1/4.7 to 1/6.5 of Ray's, where the target is 1/5.
[The benchmark](../../bench/README.md) describes the loads and the floor.

## How to read the figures

The figures at full load and beside Ray are of `8f04e34`, which is the present code. It ran in turn with the baseline `1f32ede`, both driven by the same Python benchmark code. The native relay, `bytes`, the 2 GB and same-host figures and the higher rates
are of `afe53c6`, on the same machine, unless another commit is named. Since then, little has changed but the handling of tickets and lost hosts, and how pins are numbered. The baseline's runs lasted 60 s, and not 300.
Its first minute is its worst, so [its earlier runs of 300 s](#the-exchange-at-full-load) are given too.

That series ran over loopback on a development machine with 32 virtual Intel cores, with no other load of ours. Earlier series each had a fresh machine with 32 AMD EPYC cores, where plain sockets wait half as long.
**So compare commits only within a table's series.** A baseline marked † is from an AMD machine. Every run is listed, and the raw results are in [`bench/results/one-machine`](../../bench/results/one-machine).
*Stolen* is the share of the time that the cores waited for the host.

## The targets

| figure | target | result | baseline | verdict |
| --- | --- | --- | --- | --- |
| 1 MB exchange at full load, p99 | 2 × the loaded floor's | 1.88, **2.01**, 1.99 × | 2.8, 2.9, 2.7 × | **on the line**: missed in one run. `afe53c6` had 1.80 to 1.92 |
| the same | 3 × the idle floor's | 3.8, 4.6, 14 × | 11, 8.9, 7.4 × | **missed**. The idle floor's own p99 was 3.5, 3.7 and 1.2 ms |
| the same at half of Ray's highest rate | 1/5 of Ray's | 1/5.3, 1/6.5, **1/4.7** (Ray: 27, 33, 21 ms) | not run | **missed** in one run, and in all three of `afe53c6`. It is mostly Ray's wait that moved |
| handoffs/s from Python | 200,000 held, to within 1% | 199,773, 199,661, 199,780 | held | met |
| the same, in a relay | 50 × Ray's best | 354, 328, 424 × (Ray: 10,849; Dask: 1,449 †) | [about as fast](#the-other-workloads) | met |
| handoffs/s, native | 2 million | **1.86**, 3.02, **1.91** million | 2.39, 2.33, 2.32 † | **missed** in two runs, by up to 7%, and in two of [five more](../decisions/exchange-latency.md#was-it-the-machine-or-a-regression). `0e3157e` does no better on this machine, and had 2.3 to 2.9 on an AMD one |
| bookkeeping for a handoff | 0.1 messages, 40 bytes | 0.078, 14 | 0.078, 14 † | met |
| CPU of a node | 0.2 core | 0.171, 0.159, 0.182 | 0.211, 0.205, 0.195 | met on average; **the busiest takes 0.26 to 0.30** |
| node memory for a handle, after 300 s | 128 bytes | 98, 98, 98 | 215, 214, 215 after 60 s | met |
| the same over an hour, on `d6a9e72` | flat | on 60 machines, once: 97.1 bytes at minute 10, and 97.8 at 30 and at 60 | not run | **only to within 1%**: the trend of the last half hour is still 0.5 bytes an hour |
| last drop to free, p99 | 2 s; always 15 s | 0.77, 0.78, 0.81 s; 1.0 s at worst | 0.80, 0.79, 0.83 s † | met |
| the same over 64 MB, in `bytes` | 250 ms | 36, 28, 45 ms | 31, 29, 31 ms † | met |
| 2 GB put | 0.8 of a raw stream | 1.04, 1.08, 0.98 | 0.29, 0.71, 0.69 † | met; on 24 machines, on `1ced004`, **0.53**, 1.18, 1.21 |
| 2 GB fetch | 0.8 of a raw stream | 1.9, 2.0, 2.0 | 0.23, 1.06, 1.05 † | met |
| same-host fetch, 2 GB against 1 MB | within 2 × | 0.90, **2.08**, 1.80 × (2 GB took 0.08 ms each time) | 1.3, 0.87, 1.1 × † | met in two runs of three, as on 24 machines. Each is the median of 25 calls |
| 256 MB to all, on 24 machines, on `1ced004` | 3 × one transfer | 1.43, 1.28, 1.15 × | 1.58, 1.75, 1.70 ×, on other machines | met |
| worst surviving wait after a fault, on `cd2211b` | 1 s | killed 23 ms, paused 149 ms; 419 ms on 24 machines, on `1ced004` | not run | met for 1 MB, in one run each |
| the whole wait of [a long put that loses its backup](../decisions/long-puts.md), on an idle cluster and an earlier commit | 1 s | 64 MB: killed 0.09 s, paused 0.48 s. 1 GB: 1.0 to 1.9 s. 2 GB: 2.0 to 3.5 s | not run | met at 64 MB. **Missed** at 1 and 2 GB, which take 1.0 and 2.1 s undisturbed; the fault adds up to 0.8 and 1.4 s |
| 10,000 workers on 600 simulated hosts | promises hold; own traffic and a constant for each peer | 4 messages and 100 bytes a second for each peer | not run | [met](../decisions/simulation.md#six-hundred-hosts-again), with 130 bytes; [with faults](#six-hundred-simulated-hosts-with-faults) at a tenth of that load |

[Separate machines](separate-machines.md) has the runs on 8, 24 and 60 machines, whose links are slow enough to hide
most of what Moorings adds. Those on 24 are of `1ced004`. The hour on 60, of `d6a9e72`, held the rate with no error, at 0.166 of a core for each node. Its p99 was 49.5 ms, beside 37.5 for
the loaded floor and 30.6 for the idle one, and its worst direct wait 0.3 s. Earlier hours, on other machines, had 59.2 ms beside 52.5 (`b112802`), 37.8 beside 38.3 (`535651b`), and 216 on noisy ones (`1ced004`).

![The nodes' memory in each of four hour-long runs](../../bench/results/machines/memory.png)

[jemalloc](../decisions/bookkeeping-memory.md#leaving-glibc) made the line flatter, but not lower. A node at rest is 0.4 MB larger with it, which the figure for each handle leaves out.

## The exchange at full load

1,000 Python workers on 60 nodes, with 200,000 handoffs a second and 3 million handles. Waits are in
ms. A run of 300 s times 12,000 exchanges of each kind. None failed, and every run passed the memory gate.

| build | stolen | direct p50 | p99 | p99.9 | maximum | three relays, p99 | floor's p50, loaded | p99 | idle p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8f04e34`, 300 s | 0.02% | 3.59 | 13.5 | 24.3 | 54.0 | 19.7 | 2.63 | 7.2 | 3.51 |
| | 0.03% | 3.05 | 16.9 | 31.7 | 46.7 | 23.6 | 2.12 | 8.42 | 3.68 |
| | 0.02% | 4.22 | 16.9 | 26.6 | 56.6 | 23.8 | 2.84 | 8.49 | 1.21 |
| baseline, 60 s | 0.02% | 12.1 | 45.6 | 89.7 | 161 | 64.3 | 3.81 | 16.5 | 4.14 |
| | 0.01% | 8.95 | 28.4 | 46.9 | 80.1 | 39.8 | 3.13 | 9.88 | 3.18 |
| | 0.02% | 7.14 | 32.9 | 62.9 | 92.2 | 45.4 | 2.44 | 12.4 | 4.42 |

![The p99 of each run beside its floor](../../bench/results/one-machine/exchange.png)

The series before it, on the same machine:

| build | stolen | direct p50 | p99 | p99.9 | maximum | three relays, p99 | floor's p50, loaded | p99 | idle p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `afe53c6`, 300 s | 0.02% | 4.18 | 14.3 | 20.4 | 28.9 | 18.6 | 2.94 | 7.94 | 3.78 |
| | 0.02% | 3.75 | 13.6 | 31.4 | 65.3 | 17.9 | 2.76 | 7.20 | 3.74 |
| | 0.03% | 4.14 | 17.2 | 28.0 | 39.6 | 22.7 | 2.83 | 8.95 | 3.86 |
| baseline, 60 s | 0.03% | 13.5 | 38.8 | 57.2 | 61.8 | 61.1 | 4.57 | 13.1 | 4.06 |
| | 0.02% | 12.8 | 49.5 | 83.7 | 138 | 67.3 | 4.22 | 12.3 | 3.65 |
| | 0.02% | 15.4 | 47.7 | 67.9 | 85.4 | 70.4 | 4.91 | 17.9 | 1.21 |

On an AMD machine, whose host was busy for all but the last of our runs:

| build | stolen | direct p50 | p99 | p99.9 | maximum | three relays, p99 | floor's p50, loaded | p99 | idle p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0e3157e`, 300 s | 2.6% | 3.28 | 16.6 | 29.3 | 49.4 | 23.0 | 2.35 | 10.6 | 2.27 |
| | 9.0% | 5.30 | 25.3 | 47.1 | 89.6 | 36.7 | 2.60 | 7.56 | 2.35 |
| | 0.05% | 2.67 | 5.37 | 8.38 | 19.5 | 8.01 | 2.04 | 3.29 | 1.85 |
| baseline, 60 s | 1.1% | 12.7 | 51.3 | 77.3 | 85.8 | 54.8 | 2.82 | 7.63 | 2.61 |
| | 0.9% | 10.8 | 27.6 | 43.0 | 50.0 | 42.1 | 2.78 | 6.26 | 1.98 |
| | 1.4% | 10.1 | 31.7 | 50.1 | 52.0 | 45.8 | 2.60 | 6.93 | 2.59 |

The series before that, on a quieter AMD machine, had 300 s for both:

| build | stolen | direct p50 | p99 | p99.9 | maximum | three relays, p99 | floor's p50, loaded | p99 | idle p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8ad7c2a` | 0.06% | 2.97 | 6.75 | 23.7 | 39.3 | 12.0 | 2.14 | 4.49 | 1.86 |
| | 0.06% | 2.96 | 5.91 | 12.2 | 27.3 | 8.77 | 2.16 | 3.70 | 1.83 |
| | 0.46% | 3.41 | 12.1 | 26.0 | 47.0 | 17.4 | 2.40 | 5.72 | 2.21 |
| baseline | 0.17% | 9.38 | 33.8 | 48.0 | 149 | 40.4 | 2.71 | 6.16 | 2.18 |
| | 0.06% | 8.33 | 18.5 | 27.4 | 43.0 | 24.9 | 2.53 | 5.40 | 1.88 |
| | 0.25% | 8.80 | 25.5 | 38.9 | 58.9 | 35.3 | 2.58 | 6.37 | 1.96 |

- **The quiet run of `0e3157e` met both floors' targets, at 5.4 ms, and the present code has not run on such a machine.** The difference is the machine's: [in turn on the Intel one](../decisions/exchange-latency.md#was-it-the-machine-or-a-regression), `0e3157e` had 9.0 to 15.3 ms and `afe53c6` 10.1 to 11.6, in runs of 60 s.
- **Over three relays** the p99 is 2.3, 2.5 and 2.4 times that of its own floor.
- The load alone doubles the floor, which leaves little of the three times that the idle floor allows. [The journal](../decisions/exchange-latency.md) says where the time goes and what was tried.
- The load takes about 23 cores, or 21 of the AMD ones, and **the wait grows quickly when fewer are left**. An exchange wakes a process more than twice as often as the floor does, and each waking can then queue.

### Higher rates

On `afe53c6`, the wait stayed within twice the loaded floor's **at 200,000 handoffs a second, and not at 250,000**. Each higher rate ran for 10 s. No exchange failed, and every run passed the memory gate.
In one quiet run on an AMD machine, `0e3157e` stayed within it at 250,000, and not at 300,000.

| offered, handoffs/s | reached, thousands | stolen, % | direct p99, ms | times the loaded floor's | the idle floor's |
| --- | --- | --- | --- | --- | --- |
| 250,000 | 250, 249, 250 | 0.04, 0.03, 0.03 | 37, 35, 45 | 2.4, 2.5, 2.3 | 8.3, 12, 12 |
| 300,000 | 299, 299, 300 | 0.03, 0.04, 0.04 | 29, 57, 50 | 2.7, 2.4, 2.5 | 7.5, 15, 14 |

`f93b04c` reached 391,000 to 398,000 of 400,000 on another disturbed machine, with a p99 of 103 to 207 ms.

## Ray and Dask

![Moorings, Ray and Dask on the same work](../../bench/results/compare.png)

| | relay, handoffs/s | load beside the exchange | stolen there, % | 1 MB p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Moorings | 3.84, 3.53, 3.77 million | 5,424, 5,388, 4,440 a second | 0, 0, 0 | 2.9, 3.0, 2.6 | 5.19, 5.01, 4.49 |
| Ray 2.61 | 10,849, 10,776, 8,880 | the same | 0, 0, 0 | 14.1, 16.8, 13.4 | 27.3, 32.8, 21.1 |
| Dask 2026.11 | 1,449, 1,396, 1,358 | 724 | | 15.3, 13.0, 18.7 | 91, 62, 105 |

Only Moorings keeps a backup. It and Ray ran in turn, each round at half of what Ray's relay had just reached. In the series of `afe53c6`, Ray's relay was slower, so its load was lighter and its p99 was 15 to 21 ms, beside our 4.8 to 6.1. What stands in the way of a sure fifth is that plain sockets, moving the same bytes twice with nothing else to do, mostly have a p99 of 3.5 to 3.9 ms on that machine.
On AMD machines, in four quiet pairs with `8ad7c2a` and `0e3157e`, Ray waited 4.3 to 6.1 times as long as we did. Dask's figures are from the series of `1ced004`, on another machine.
Each system kept the numbers of workers and chains that were its best in [an earlier search](../../bench/results/one-machine/c-compare.json).

## The other workloads

In `bytes`, at 493 MB/s, the waits were these. Each run had one exchange of 2 GB, and the busiest node took 0.35 to 0.45 of a core.

| ms | 1 MB | 4 MB | 16 MB | 128 MB | 512 MB | 2 GB |
| --- | --- | --- | --- | --- | --- | --- |
| p50 | 3.94, 3.32, 3.56 | 9.6, 8.3, 8.5 | 33, 27, 28 | 290, 205, 253 | 1,131, 766, 701 | 4,805, 3,298, 3,571 |
| p99 | 16.2, 11.0, 13.6 | 27, 26, 22 | 89, 69, 74 | 356, 360, 324 | 1,356, 1,142, 1,017 | |

The next table is the last comparison of these workloads with the baseline.

| | `1ced004` | baseline |
| --- | --- | --- |
| `relay`, million handoffs/s | 3.19, 3.23, 2.54 (5% stolen) | 2.45, 2.92, 3.02 |
| `steps`: slowest exchange of the median step, ms | 219, 218, 252 | 303, 310, 355 |
| `bytes` at 451 MB/s: 1 MB, p50, ms | 2.7, 2.7, 3.3 | 3.6, 3.3, 4.0 |
| 1 MB, p99 | 10.0, 9.7, 12.5 | 12.0, 10.7, 12.2 |
| 16 MB, p99 | 85, 42, 96 | 53, 42, 53 |
| 128 MB, the slowest of 17 | 228, 261, 304 | 348, 233, 350 |
| its one 2 GB exchange, s | 3.7, 3.3, 4.0 | 3.3, 4.6, 5.4 |
| cores of a node in `bytes` | 0.17, 0.13, 0.18 | 0.13, 0.11, 0.15 |

The faults and the following ran once each on `cd2211b`, on a shared Intel machine. 60 idle nodes use 0.11 of a core in all, and 1,000 waiting workers 0.49. In `steps`, the p99 of the exchanges with neighbours was 214 ms.
After the kill, 16 of the 58 values that were followed had not been freed 20 s later, when the following stops. A
silent host may delay them, and the memory gate was passed after its expulsion. The pause of 10 s delayed a free by up to 12.5 s.

## Six hundred simulated hosts, with faults

The simulator ran 10,000 workers on 600 hosts, with 3 million handles and 200,000 handoffs a second. At one instant 500 workers
crashed, 3 hosts were lost and 3 were paused for 20 s, and the load went on for 35 s more. Nothing was freed early, every fetch was
right, the lost hosts were expelled after 32 s, and every table was empty at the end. Every value that was held had two copies 35 s after the faults.

| time to free | values | p50 | p99 | maximum |
| --- | --- | --- | --- | --- |
| from the last drop | 37,088 | 238 ms | 444 ms | 527 ms |
| from the return or expulsion of a silent host that it could wait for | 8,979 | 2 ms | 449 ms | 481 ms |

```
cargo run --release -p moorings-sim -- load --hosts 600 --workers 10000 --seconds 1 --faults
```

That takes 15 minutes of one core and 1.6 GB. It is Tidewater's load spread over ten times the hosts, so a batch is nearly empty and a
handoff costs 4.2 messages. Ten times the load has been run [only without faults](../decisions/simulation.md#ten-times-the-cluster).
The hosts that are lost are drawn so that no value loses both keepers, and this load has no tickets or containers.

## What the gains cost

Against the baseline at full load, the p99 of a quiet AMD run fell from 19 ms to between 5 and 7, the machine's busy cores from 28 to 21, and the memory for a handle from 234 bytes to 97.

- [Slack](../superseded/slack.md) gave much of that, by holding messages back for up to 0.2 s. It has been removed.
- In `bytes`, on `1ced004`, a node used 15 to 32% more CPU, and its workers 15 to 20% less. The p99 of 16 MB was worse in two runs of three, and so was the time to free a large value.
- The busiest node at full load rose from about 0.29 of a core to 0.31.
- The relays gained nothing that we can show in alternating runs.
- On 24 noisy machines the p99 of `1ced004` was worse than that of `5da8105` in [all three pairs](separate-machines.md#how-cost-grows-with-the-machines). We can't say whether that is the code.

### Fetching ahead, and overlapping the steps

[This work](../decisions/exchange-latency.md#a-second-look-at-each-step) ran in turn with the commit before it, in short runs. Waits are in ms.

| | before, `e787eaf` | after, `f93b04c` |
| --- | --- | --- |
| beside Ray's load: p50 | 2.65, 2.82, 2.67 | 2.36, 2.43, 2.37 |
| p99 | 3.73, 3.95, 4.04 | 3.46, 3.86, 3.33 |
| `counts`: stolen, % | 5.1, 1.0, 2.2 | 2.1, 0.5, 0.4 |
| direct p50 | 7.56, 4.14, 5.25 | 3.64, 3.64, 3.25 |
| direct p99 | 25.7, 7.85, 17.0 | 11.0, 7.80, 5.97 |
| three relays, p99 | 35.9, 10.2, 19.6 | 15.4, 10.6, 8.68 |
| cores of a node | 0.193, 0.191, 0.198 | 0.194, 0.196, 0.189 |
| bytes for a handle | 97, 94, 93 | 94, 94, 95 |
| `bytes` at 527 MB/s: 1 MB, p50 | 2.86, 3.03, 3.01 | 2.32, 2.51, 2.33 |
| 1 MB, p99 | 10.5, 11.2, 10.1 | **12.7, 11.4, 10.7** |
| 16 MB, the slowest of 69 | 77, 78, 84 | 56, 46, 63 |
| cores of the busiest node | 0.33, 0.46, 0.38 | **0.48, 0.46, 0.50** |
| cores of all workers | 0.48, 0.52, 0.47 | **0.53, 0.58, 0.51** |
| `steps`: slowest exchange of the median step | 215, 232, 217 | **221, 237, 221** |

The median gained 0.3 to 0.7 ms in the quiet runs, and the rows in bold, worse or level in every pair, seem to be what that cost. **We can't show a gain in the p99 at full load.** Stolen time favoured the later commit
in every pair of `counts`, and the quietest pair is level. The 300 s runs of `1ced004`, on another machine, had a p99 of 8.3, 6.5 and 8.4 ms, against 6.8, 5.9 and 12.1 after it.

### Sending ahead, and huge pages

[Each](../superseded/sending-ahead.md) of [these](../decisions/huge-pages.md) was switched on and off within single runs on a shared machine, and took 0.1 to 0.3 ms off the median there. **They never ran in turn with the commit before them.**
Across two machines, the quiet median at full load fell from 2.96 ms to 2.67, and **the wait beside Ray's load did not change**. A wrong guess moves a value for nothing, and huge pages may take a hundredth of a core.
