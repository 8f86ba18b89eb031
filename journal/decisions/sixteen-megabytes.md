---
topic: Languages and tools
summary: "Where that exchange's time goes, beside its roofline."
---

# Where an exchange of 16 MB goes

## The problem

An exchange of 16 MB took 2.5 times one socket's transfer, against a target of 1.1. Fused it took 1.7, against 0.6. **Nothing here changes that:** this is a profile, and a list of what to time next.

## The phases

Medians of 128 exchanges (300 at 5 MB) on four nodes, in ms, on eight cores of a shared Intel machine. Two figures are two runs. No socket was timed beside them.

| | the put's call | until the handle is received | the fetch | the consumer's sum | all |
| --- | --- | --- | --- | --- | --- |
| plain 16 MB | 2.58, 2.57 | 0.15, 0.17 | 1.20, 1.24 | 1.06, 1.09 | 4.96, 5.04 |
| fused 16 MB | 1.02, 1.10 | 1.65, 1.74 | 0.03, 0.03 | 1.19, 1.20 | 4.03, 4.24 |
| plain 5 MB | 1.43 | 0.14 | 0.76 | 0.55 | 2.87 |
| fused 5 MB | 0.69 | 1.09 | 0.03 | 0.54 | 2.40 |

One second of the plain exchange, sampled on every core:

| | of the eight cores' time |
| --- | --- |
| idle | 62% |
| the kernel's copies into and out of sockets | 7.5% |
| the benchmark's sums and comparison | 5.4% |
| keyed sums: one made, two checked | 4.8% |
| the worker's copy | 3.7% |
| the kernel's preparing of fresh pages, in the transport's threads | 2.4% |

No other function took 0.4%. **We had suspected page faults and mappings, and they don't show.** Four threads do copy, and four streams do run, in each transfer.

**The backup's transfer takes twice as long as the fetch,** for the same bytes. Its source also makes the sums, and twelve threads want the eight cores.
In the one exchange that we laid out by core, the last millisecond of the put had at most three cores busy, and at its end a sender and a receiver took turns on one.

## The roofline

With four streams a transfer takes 1.2 ms, and the sum 1.1. If the copy and the making of sums hid wholly behind the first transfer, plain would take 3.5 ms and fused 2.3. We take 1.4 and 1.8 times that.
Beside the [3.8 to 4.8 ms](shorter-stripes.md) that a socket took on these cores earlier, those bounds are 0.7 to 0.9 and 0.5 to 0.6. So the fused target lies at the roofline, and nearly all that can be gained is in the first transfer.

## Built, but not timed

"Try six changes to an exchange of 16 MB, behind switches" has these, with the scripts. "Remove the switches for an exchange of 16 MB" follows it. They are for timing, and not fit for use.

| change | the hope | the likely cost |
| --- | --- | --- |
| The copying threads make the sums | Takes a pass off the source | A rank that is bound to one core copies [more slowly](one-sum.md) |
| The same, after each stripe's first 2 MiB | Shares that pass between both | The same |
| All of the copy goes through the cache | The source misses less | The program's own cache |
| Eight stripes from 4 MiB | Gained [a seventh](page-tables.md) on 32 cores | Slower broadcasts |
| A long transfer spins for 200 µs before it sleeps | Sender and receiver keep their own cores | CPU in a burst |
| Drops are sent at once | Room is reused while it is still in the cache | Wake-ups |

The first of them failed at first: no put was saved. A node files a sum under the end of the reported stretch, and the worker reported its stripe's end, which need not be the piece's. With the piece's own end it ran, and every byte was right.
