---
topic: Moving and keeping bytes
summary: "A safeguard that had switched them off."
---

# The huge pages that were not there

[Huge pages](exchange-latency.md#what-we-tried) had once taken 0.9 ms off the median exchange. Much later, a profile of exchanges was full of work for each small page, and `/proc/meminfo`
showed why: at full load, 186 MB of 9,315 were in huge pages.

We had taught each process to give them up for a thousand times as long as any one that took over 4 ms, because a fragmented machine had spent 2.4 cores on making them. That judged by the clock.
But the kernel waits for other cores while it makes one, and a virtual machine's fresh memory is slow whatever the page size:

| making one, in four short runs | on the clock, ms | CPU, ms |
| --- | --- | --- |
| median, with the rule | 5.1, 5.4 | 1.4, 1.4 |
| median, without it (fifteen times as many) | 8.7, 7.8 | 5.3, 5.6 |

So on a busy machine the rule nearly always struck. Nobody waits for a page that is made ahead of need, so only its CPU time matters. **Those now get a hundredth of a core, which can be saved up
for a minute.** A large value's own pages, for which somebody is waiting, keep the old rule.

To see the gain through the noise, half the nodes of one run at full load gave up as before, and half never did. The median of each step, in ms:

| the step, by whose node | gave up | did not |
| --- | --- | --- |
| the producer's copy | 0.51 | 0.35 |
| from its start until the backup has it, by the backup | 0.97 | 0.91 |
| from the handle's arrival to the last byte read, by the consumer | 1.28 | 1.17 |

Together that is a tenth of the exchange. This machine's fresh memory is unusually slow, so the rule may have struck less often where [the published figures](../../docs/reference/performance.md) were taken.

## Sparing the gaps lost

Giving back a gap between two values breaks up their huge page for good. So we let a busy store keep such gaps (94badfb, removed in 1cae838), again on half the nodes:

| | gaps given back | gaps spared |
| --- | --- | --- |
| in huge pages at full load, three looks 32 s apart | 76%, 39%, 25% | 85%, 85%, 86% |
| a store at the last look | 195 MB | 210 MB |
| 20 nodes, in huge pages after about 140 s | 9% | 76% |
| there: the producer's copy | 0.35 ms | 0.37 ms |
| there: arrival to the last byte read | 1.10 ms | 1.07 ms |

It kept the huge pages, and no exchange was quicker. We think that a megabyte fits only the pages that were warmed lately, and those are huge either way.
