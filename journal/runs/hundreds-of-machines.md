---
topic: The exchange, and scale
summary: "256 lose a rack, 10,240 workers lose a host, and the judge misread their clocks."
---

# Hundreds of machines

[With nodes as processes](../decisions/overload.md), 512 hosts lose a tenth of their number in good order. But those share a kernel and a clock, and their loopback has no delay, no loss and no limit.
And 32 cores hold only four hosts of [`burst`](../decisions/burst.md). That leaves two questions which only separate machines can answer.

1. Do 256 hosts lose a rack under verifying load with no saved value lost, no live host expelled, and no wait of over 1 s above the links' own?
2. Do 10,240 workers on 80 hosts hold `burst`, with its bytes scaled to the links, through the loss of a host?

*Hold* means that every exchange between the hosts that last ends with the right bytes, that no call fails, that the waits don't grow from step to step, and that the memory comes back.

## The set-up

A release build of 7b7aa89, with five voters and default settings, driven by [`bench/machines.py`](../../bench/machines.py). **Each load ran once,** and every run is on this page. The files are `7b7aa89-*` in [`bench/results/machines`](../../bench/results/machines).

The machines are virtual (AMD EPYC), and differ in speed. Their links are tunnels that use the machines' own cores, and carry packets of 60,000 bytes. *The raw link* is one TCP stream from each machine to the next, all at once.
A host is lost by freezing its node for 5 s and then killing it. Its kernel goes on answering, so **a loss of power or a cut cable was not tried.** Nor was the loss of the log's leader.

| `burst`; waits are p50, p99 and worst, in ms | rehearsal: 6 of 4 cores | **256 of 1 core** | **80 of 4 cores** |
| --- | --- | --- | --- |
| workers; a tile | 768; 206 KB | 512; 1 MB | 10,240; 206 KB |
| raw link: median and range, MB/s | 155 (141 to 228) | 72 (25 to 152) | 189 (109 to 290) |
| its round trip: idle; the worst beside the load, ms | 1.4; 68 | 1.3; 155 | 1.5; 225 |
| until all nodes were ready | 0.4 s | 5.3 s | 2.6 s |
| hosts lost, and expelled | 1, 1 | 26, 26 | 1, 1 |
| timed exchanges between the others, all verified | 138,240 | 158,025 | 2,695,680 |
| errors, or exchanges unfinished | none | none | none |
| **their waits** | 343, 543, 648 | 73, 199, **531** | 402, 718, **2,032** |
| the worst in the three steps of warming up | 849 | 397 | **2,913** |
| plain sockets, two transfers | 75, 413, 865 | 16, 57, 205 | 147, 3,266, 6,935 |
| plain sockets, one | 59, 413, 1,018 | 10, 50, 183 | 85, 203, 368 |
| memory back after | 6.3 s | 0.6 s | 7.3 s |

The rehearsal also ran the check's load, with one host of six lost. Every promise held.

## 256 hosts lose a rack

**No saved value was lost, exactly the 26 were expelled, and the worst exchange took 0.33 s more than the worst of plain sockets.** It ended on a machine that had half of its time stolen in that second. In the step of the freeze itself, the worst took 454 ms.

The promises were judged in a run of their own on the same machines, with links of 70 MB/s (36 to 149) and 1.3 ms: 11,303 puts, 17,590 fetches and 112,116 messages. That is a light load, which took about a tenth of each core.
Its rack had a voter. A second after the freeze 46 nodes warned that there was no leader, and all had found it again within 0.1 s.

**Calls that name a worker of the lost rack do wait for longer.** On live hosts, 54 calls of `flush` and 13 of `dumps(to=)` ran into the check's timeout of 10 s. Each had a lost worker among its receivers.
182 of 13,174 recorded messages between live hosts were read over 1 s after they were sent, all of them sent in the 35 s after the freeze. Their receivers had not looked: none found its mailbox empty more than 34 ms after a message had been sent to it, by the machines' own clocks.

### The first verdict was that promise 3 broke 28 times

27 values were missing from a listing though they were "fetched later", and one ticket had ended "before" its maker cancelled it. The verdict began by saying that the clocks were up to 3.0 s apart, but the nodes' logs had the first expulsion within 0.1 s everywhere.

The judge set each clock by one other, from that pair's fastest message each way. Among 256 machines a pair has less than one recorded message. So a pair's fastest could be one that had lain in a mailbox for seconds, and its error passed to every clock that was set by that one.

| the same record | messages that arrive over 10 ms before they were sent; the worst | verdict |
| --- | --- | --- |
| each clock set by one other | 802; 2.9 s | promise 3 broken 28 times |
| the machines' clocks as they were | 2,498; 55 ms | all held |
| each set by all the others together | none | all held |

So the fault was the judge's. The last row is the commit "Align each clock by all the others, and not by one", which changes no rule and adds no excuse. The load was not run again.
A first form of it was out by 0.3 s where made-up clocks began 30 s apart. All the clocks can drift together without a message showing it, and subtracting that drift afterwards is right only while it is tiny.

## 10,240 workers lose a host

**They held it.** Each step made 51,200 puts of 3 GB in all. A step's p99 was 628 to 769 ms before the loss, 789 in the step of the freeze, and 677 in that of the expulsion. The machines were 45% busy, tunnels included.

Three things are less good.

- **One timed step had a p99 of 1.4 s and a worst wait of 2.0,** 34 s after the freeze and 2 s after the expulsion. That exchange, and the slowest of the steps before and after, ended on one machine, which had 39, 51 and 23% of its time stolen in those seconds.
  That points to the machine, but one run can't rule the expulsion out. Apart from this step and the next (1.05 s), no timed wait was over 1 s.
- **The first two steps had a p99 of 1.9 and 1.6 s,** while connections opened and the stores grew by 7.5 GB. We did not separate the two.
- **The median is 2.7 times that of plain sockets with two transfers,** and 4.4 times on the 256. The benchmark prints a p99 of 0.22 times that floor, which is no gain of ours: the floor itself fell seconds behind.
  It sends all of a host's backups to one neighbour, on 640 connections at once, which is our guess at why. The p99 is 3.5 times that of one transfer. A host sends 75 MB in a step, which one raw stream would carry in 0.4 s.

## Cost

71 core-hours: 2 for the rehearsal, 41 for the 256 and 29 for the 80.
