---
topic: The exchange, and scale
summary: "7dfe94c3 beside ac44cf98: the rate holds in the two runs that count, and a write of 40 fields blocks 16% longer."
---

# What the fixes after ac44cf98 cost

**The rate holds** in both runs of 7dfe94c3 that count. A third missed it, and is discounted for stolen time. **A stream's write of 40 fields blocks the model longer,** by 1.3 ms or 16%.

The start is ac44cf98, and 7dfe94c3 is 75 commits later. The benchmark's code is the same in both. Each was built by `make build library`, on one fresh virtual machine with 32 AMD EPYC cores. They ran in turn, three times each, with no run to warm the machine. None was repeated or left out. A run is:

```
.venv/bin/moorings bench counts --save counts.json
.venv/bin/moorings bench stream --duration 12 --save stream.json
```

*Stolen time* is the time for which the machine's host kept its cores waiting, over both commands, and then as a share of the timed part of `counts`. As in [the final figures](final-figures.md), we had settled beforehand that a run with over 100 s is discounted. That one is in brackets.

## Every run

This is `counts`, with 1,000 workers on 60 nodes for 30 s, in the order run. Waits are the p50, p99 and maximum in ms. No run had an error, and all passed the memory gate, in 9.1 to 9.3 s. The rate is held if 198,000 of the 200,000 handoffs a second arrive.

| | handoffs a second | direct | through three relays | plain sockets beside it | cores: nodes, workers, all | stolen time |
| --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 199,792 | 15.2, 38.8, 68.6 | 27.7, 70.9, 103 | 5.5, 18.2, 59.4 | 13.3, 15.7, 29.4 | 20 s, 1.1% |
| (7dfe94c3) | **195,706** | 31.3, 130, 478 | 61.5, 243, **10,500** | 8.8, 40.8, 71.1 | 12.2, 14.8, 29.6 | **210 s, 11.2%** |
| ac44cf98 | 199,472 | 19.0, 44.8, 1,180 | 35.3, 81.7, 1,319 | 7.8, 25.7, 40.3 | 12.9, 16.0, 29.5 | 72 s, 2.8% |
| 7dfe94c3 | 200,083 | 11.0, 21.3, 69.8 | 19.2, 40.7, 69.2 | 4.3, 11.4, 19.9 | 13.6, 15.8, 29.6 | 2 s, 0.1% |
| ac44cf98 | 200,005 | 12.9, 33.2, 72.6 | 23.2, 58.3, 106 | 5.5, 18.6, 33.7 | 13.6, 15.9, 30.1 | 8 s, 0.6% |
| 7dfe94c3 | 199,349 | 18.3, 54.1, 1,584 | 34.1, 94.2, 176 | 7.1, 27.4, 47.7 | 13.1, 16.0, 29.9 | 56 s, 3.1% |

This is `stream` in the same runs, where 16 ranks each write 16 MB a step. A write's cell is how long the model is blocked: the p50, p99 and maximum in ms. No run had an error or missed its gate.

| | 3 fields: a write | a plain copy's p50 | GB a second | 40 fields: a write | a plain copy's p50 | GB a second |
| --- | --- | --- | --- | --- | --- | --- |
| ac44cf98 | 8.14, 19.0, 20.2 | 8.23 | 8.48 | 7.96, 19.5, 23.5 | 8.48 | 10.80 |
| (7dfe94c3) | 8.06, 19.9, 20.0 | 8.41 | 7.54 | 8.14, 20.0, 20.4 | 8.76 | 9.56 |
| ac44cf98 | 7.73, 19.6, 22.0 | 8.66 | 9.15 | 8.02, 18.4, 18.7 | 8.53 | 9.37 |
| 7dfe94c3 | 7.37, 19.4, 20.6 | 7.44 | 8.50 | 9.60, 22.8, 23.4 | 8.02 | 10.21 |
| ac44cf98 | 8.46, 20.2, 21.7 | 8.64 | 8.72 | 7.42, 18.5, 19.5 | 7.70 | 10.06 |
| 7dfe94c3 | 7.46, 18.8, 19.9 | 8.69 | 8.31 | 8.87, 21.2, 21.8 | 8.14 | 10.14 |

## The medians

A figure in bold is outside the start's range. The median of two runs is their mean.

| | ac44cf98 | its range | 7dfe94c3, the two runs that count | all three |
| --- | --- | --- | --- | --- |
| handoffs a second | 199,792 | 199,472 to 200,005 | 199,716 | **199,349** |
| direct exchange, ms: p50 | 15.2 | 12.9 to 19.0 | 14.6 | 18.3 |
| p99 | 38.8 | 33.2 to 44.8 | 37.7 | **54.1** |
| maximum | 72.6 | 68.6 to 1,180 | 827 | 478 |
| through three relays, ms: p50 | 27.7 | 23.2 to 35.3 | 26.7 | 34.1 |
| p99 | 70.9 | 58.3 to 81.7 | 67.5 | **94.2** |
| maximum | 106 | 103 to 1,319 | 123 | 176 |
| plain sockets beside it, ms: p99 | 18.6 | 18.2 to 25.7 | 19.4 | **27.4** |
| the nodes' cores | 13.3 | 12.9 to 13.6 | 13.4 | 13.1 |
| a write of 3 fields, ms: p50 | 8.14 | 7.73 to 8.46 | **7.41** | **7.46** |
| p99 | 19.6 | 19.0 to 20.2 | 19.1 | 19.4 |
| GB a second | 8.72 | 8.48 to 9.15 | **8.41** | **8.31** |
| a write of 40 fields, ms: p50 | 7.96 | 7.42 to 8.02 | **9.24** | **8.87** |
| p99 | 18.5 | 18.4 to 19.5 | **22.0** | **21.2** |
| GB a second | 10.06 | 9.37 to 10.80 | 10.18 | 10.14 |

## The verdict

**`counts` shows no cost and no gain.** Without the discounted run, each of its medians is inside the start's range. With it, the rate is 0.2% lower and the direct p99 is 39% higher, but so is that of plain sockets, by 48%.
The waits of both builds rise with stolen time, and our two runs' p99 lie on either side of the start's range. So a small cost could hide here. No run of the start lost as much time as the discounted one, so we can't say whether it would have held the rate there.

Three runs had a wait of over a second, one of them the start's. They are the three with most stolen time. In each, worker 59 began an exchange late by nearly that much. We did not trace why.

**A write of 40 fields looks slower.** Its p50 rose by 16% and its p99 by 19%, or by 11% and 15% with the discounted run. All three runs are above the start's range in both, and the quietest was the slowest. A plain copy was no slower, and the rate is unchanged. We did not look for the commit that did it.

With 3 fields, a write's p50 is 9% lower and the rate 4% lower, both just outside the start's range. We claim no gain, since a plain copy's p50 fell by 7% too.
These runs of `stream` are short: each case has 192 timed writes, and its rate comes from 12 steps, which take under half a second.

Saves, stops, faults and full stores were not timed.
