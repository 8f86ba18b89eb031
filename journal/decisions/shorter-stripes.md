---
topic: The exchange, and scale
summary: "Stripes from 4 MiB, and why not eight of them."
---

# Stripes from 4 MiB, and a thread for each

*Values of over 64 MiB now have [eight stripes](page-tables.md), and arrays [one sum](one-sum.md).*

## The problem

An exchange of 16 MB took three to four times one socket's transfer. It went in one stream, which moves 256 KiB in about 80 µs (28 for the tag and 48 in `writev`), or 3.3 GB/s.
[Stripes](stripes.md) began only above 64 MiB, since broadcasts and the finding of slow hosts needed shorter values to be one stream. Even there the worker reported only
how much of the value's start it had written, so the last stripe waited for three quarters of the copy. And when 128 ranks put at once, the two threads for short pulls were busy for 140 ms of a step's 240.

## What we built

- **Every value of over 4 MiB has up to four stripes,** cut alike by workers and hosts.
- **The worker writes all the stripes at once,** and reports each. A stripe's first 2 MiB are written through the cache and reported in steps.
- **Each transport thread has a runtime of its own.** A transfer goes to the usual thread unless that has 256 KiB to move, and a lane grows to eight threads only when it needs them. An idle connection belongs to no runtime.
- **A broadcast has one line for a value,** and no longer one for each stripe. With a line each, the hosts stood in a different order in each, which the tests of chains and trees showed at once.
- **`TCP_NOTSENT_LOWAT` on long connections.** A stripe of 4 MiB fits in a socket's buffer. Its source would then take a slow puller for quick, and close the line too soon. What is expected of a stripe's speed is now a share of the link's.

## What each gave

The work of `bench/compare/ratios.py`, on a 32-core AMD machine that ran nothing else, both builds without LTO. Each cell has the medians of three runs in turn, in ms. The lower rows each differ from "now" in one thing.

| | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- |
| one socket, beside the new build | 0.53, 0.54, 0.73 | 5.5, 7.6, 5.2 | 35, 26, 37 |
| plain, 358d5260 | 3.14, 3.09, 3.09 | 20.8, 22.2, 24.1 | 77, 77, 82 |
| **plain, now** | 2.63, 2.48, 3.31 | 11.2, 11.3, 12.0 | 56, 72, 70 |
| with eight stripes | | 9.9, 9.4, 9.2 | 74, 70, 68 |
| aimed, 358d5260 | 1.76, 2.45, 2.00 | 12.5, 12.8, 12.0 | 62, 58, 46 |
| **aimed, now** | 1.74, 1.51, 1.72 | 6.8, 7.4, 7.4 | 56, 37, 44 |
| with one stripe, so only the new threads | | 12.0, 11.2, 11.1 | |
| with eight stripes | | 6.7, 6.2, 6.4 | 51, 38, 61 |
| with no steps in a stripe's first 2 MiB | | 7.7, 7.4, 7.7 | |
| with no limit on unsent bytes | | 7.6, 8.0, 7.1 | 38, 39, 52 |
| with a source that makes no tag, as a bound | 1.64, 1.44, 1.54 | 7.0, 6.8, 6.2 | 47, 31, 38 |

At 128 MB the runs differ more than the rows do. 358d5260 also has an older client, so the gain at 1 MB is not the threads' alone. Against their own parent, on eight cores of a busy Intel machine,
they gained nothing in one exchange: aimed 1 MB took 1.39 and 1.28 ms before, and 1.31 and 1.35 after. **We had guessed that they would,** since a shared runtime wakes a second thread for each first. That one is not on the path.

**Beside others,** on eight cores of the busy Intel machine, one run each, in ms:

| | 1 MB | 16 MB | 128 MB | 2 GB |
| --- | --- | --- | --- | --- |
| one socket | 0.29 | 4.8 | 46 | 654 |
| plain | 1.89 | 8.4 | 63 | 1,099 |
| aimed | 1.36 | 5.7 | 42 | |
| Ray | 5.82 | 18.8 | 101 | 1,514 |
| MPI | 0.25 | 3.9 | 37 | |

One later run there, with the fused send, over a socket that took 0.019, 0.21, 3.8 and 38 ms. We can't explain the aimed figure at 4 KB.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| plain | 47 | 9.4 | 1.9 | 1.6 |
| aimed | 9.7 | 5.5 | 1.7 | 1.1 |
| fused | 29 | 6.0 | 1.7 | 1.4 |

## What it costs

A broadcast to 12 hosts, on links of 400 Mbit/s, is a little slower. The slowest host of three rounds, in transfers' times: 16 MB took 2.29, 2.06 and 2.06 before, and 2.28, 2.20 and 2.21 after.
48 MB took 1.04, 1.04 and 1.06, and then 1.20, 1.06 and 1.06. A pair's first long pull makes four handshakes for one.

`counts` on 12 nodes and eight cores, in turn with the parent, showed only the machine's noise: a p99 of 36, 17, 76 ms against the parent's 93, 28, 58, at 0.18 to 0.22 cores a node in both.
Earlier runs, not in turn, had 18 and 28 against 10 and 10. This change was not measured alone on 60 nodes.

## What we left

**Eight stripes** gain a seventh at 16 MB on an idle machine, and nothing at 128 MB. They double each pair's connections and handshakes, and a detour lets only four run at once.

**One tag, made by the worker under a key of the value's own,** would spare the source its pass. The last row is the most that this could gain, 5 to 15%, before the worker pays for its own pass. A slab, a resumed pull and a
spilled copy would still need the connection's tag, so there would be two schemes. It is not built, and an exchange of 1 MB still makes two passes of each kind. The puller now sums each piece
while it waits for the next. A trace put the single sum at the end at 30 µs, and we did not time that change alone.

## How far from the roofline

Four streams need 1.3 ms for 16 MB. In a trace on the Intel machine the consumer took 4 ms to sum and compare them, so about 2 for the sum, which a socket's figure includes too. Hops before the first byte and after the last
took 0.9 ms. So an aimed exchange can't take much under 4.2 ms there, or 0.9 of a socket's, and it took 5.8 to 6.0. With 13 threads on its eight cores, one stripe often waited a millisecond for another's core.

`perf record` misled us once: it showed 1 ms for starting each copying thread. A traced thread inherits an event for every core. Traced by core instead, it takes 15 to 31 µs, so there is no pool of them.
