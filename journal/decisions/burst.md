---
topic: The exchange, and scale
summary: "Ranks that step together: the load, its floors and its profile."
---

# Ranks that step together

When 128 ranks on each of four hosts put at one instant, the p99 of an exchange was 300 to 1,300 ms, against 12 ms for the same load out of step.
`moorings bench burst` is that load.

## The first profile

On 24 shared cores, a step took 210 to 290 ms once the stores had stopped growing, and 300 to 400 ms while they grew. It used 1.5 s of CPU in
the nodes and 1.6 s in the workers. The guess had been fresh pages and the reclaimer. But the reclaimer had 2% of the samples and all the
bringing in of pages 7%. The two threads that each node has for short pulls had 42%: 1.1 s on eight threads, or 140 ms of every step.

## After

Three runs of 10 s in turn, on 32 idle cores (AMD EPYC). The new build has eight threads for short pulls, and [short puts](short-puts.md). The two were not timed apart.

| p99, ms | before | after |
| --- | --- | --- |
| timed steps | 258, 265, 315 | 176, 196, 184 |
| steps in which the stores grew | 310, 333, 343 | 283, 280, 268 |
| the other steps | 252, 264, 247 | 164, 171, 174 |
| plain sockets, two transfers | 76, 75, 82 | 74, 78, 75 |
| plain sockets, one | 44, 44, 45 | 44, 46, 44 |

**That is 2.4 times the sockets, and the target of 1.5 is missed.** The machine is now full during a step: 4.2 s of CPU on 32 cores is 131 ms, and the target is 113.
The profile has no peak left. Python has a sixth, the loops a fifth, the transport a quarter, and the workers' copy and check a tenth. Heartbeats, 16 a second from each rank,
have 5 to 10%, but mostly between the steps. The floor makes no copy into a store and no integrity check. What could close the gap is less work: one transfer, and one pass for integrity.

## A second attempt

**The target is still missed: 2.3 times the sockets, and fused 3.0.** The guess above, that the machine is full, was only half right.

### The roofline

A profile of the full load on eight cores of a Xeon, with no link-time optimisation, in µs for each rank's step. Plain sockets took about 1,500 there, going by their wait, so the target allows 2,300.

| | µs |
| --- | --- |
| passes over the bytes: the copy in 330, the kernel's 770, integrity 400, the reader's check 180 | 1,680 |
| mapping and unmapping them in the workers | 310 |
| the interpreter, in which each of about 16 wake-ups finds the cache cold | 1,170 |
| the rest of the workers | 840 |
| the rest of the transport | 740 |
| **the node's loop** | **980** |

The first row alone is more than the floor. And one loop has a sixth of the work of its host, so it can't keep more than six cores busy.
It ran for 105 to 135 ms of each step, by the kernel's count, where the target is 110 for the whole wait. With eight cores a host, we infer that **the loop is the limit,**
which eight cores in all could not show. A third of it moves the fields' bytes, and the rest has no peak.

### Each change by itself

On those eight cores of a very busy machine, where two runs of one build differ by up to a sixth.
The switches are in "Switch the changes for bursts by the environment, for trials", and the next commit removes them.

| change | what it gained |
| --- | --- |
| A put's future gets its state and its threads at the first look. | Fused: the workers took 1.31 s a step for 1.64, and the p99 was 338 ms for 394. One pair, which had the next change too. |
| A short fetch is asked and answered on the link. | **Nothing in a burst:** 382, 352 and 314 ms, against 326, 316 and 322. The loop pays as much for the bytes as it did to start a pull. It stays for the table below. |
| A link takes 2 MiB of short values, not 512 KiB. | A third of the fields had been pulled after all. Not timed apart. Messages on a slow link can wait four times as long behind them. |
| Plain arrays are packed and unpacked without Python. | The interpreter's 1,170 µs became 930, and a small put's worker took 59 and 56 µs for 72 and 69. |
| [Reused pages are made huge.](room-ahead.md) | About a tenth, once they are. |
| A pull's request is left to its thread when all are busy. | Nothing in the loop's time, in two runs. It was four lines, and was not committed. |
| Two threads for short pulls in place of eight. | 405 ms against 381, in one pair. Not kept. |

| µs for each fetch, two hosts | by the transport | on the link |
| --- | --- | --- |
| 4 KB, one at a time | 110, 114, 119 | 83, 86, 80 |
| 24 KB, one at a time | 113, 120, 121 | 102, 89, 103 |
| 4 KB, 2,000 together | 40, 35, 47 | 35, 31, 41 |
| 24 KB, 2,000 together | 27, 29, 29 | 27, 32, 34 |

At most 512 KiB are asked for on links at once. With twice that or no limit, the third row fell to 14 to 20, and the last rose to 40 to 60.

### Together, on 32 cores

Three runs in turn on an AMD EPYC, before delivery with a pin, and before the loop handed over all its wake-ups. The machine's host starved the new build's first run and the old one's second.

| | before | after |
| --- | --- | --- |
| p99, ms | 167, 339, 169 | 414, 190, 169 |
| plain sockets, two transfers | 75, 81, 71 | 84, 83, 73 |
| fused | 201, 197, 148 | 653, 132, 130 |
| plain sockets, one | 44, 48, 40 | 124, 45, 43 |

So a tenth less CPU, in the last pair, did nothing for the plain p99. What is left to try is the loop: its links' sealing and sockets on another thread (a sixth of it), and then one loop for each share of the workers.

## A third look, which changed nothing

**The target is still missed: 243 ms, or 3.1 times the sockets, and fused 122 ms, or 2.7,** as last timed on 32 cores. Plain would have to lose half its wait.

This is a profile of 6.3 s of warm steps, on eight cores of a busy Xeon with no link-time optimisation. Of its 21,337 samples the workers had 48%, the transport 29% and the four loops 19%.

| the loops' 4,114 samples | % |
| --- | --- |
| `memmove` | 11 |
| the links' `send` and `recv` | 6 |
| their cipher | 3 |
| B-trees, at least | 9 |
| hash tables, at least | 4 |
| page faults | 4 |
| `futex` and `epoll` | 3 |
| looking through the workers' rings for work | 2 |

We had hoped for system calls, page faults and wake-ups. **With none of them at all, the loop would lose an eighth of its time.** It ran for about 108 ms of each step, and the target allows some 118 for the whole wait.
So no local change can meet it. That takes several loops for a host.

One wrong guess was timed. The allocator gives back what has lain free for 1 s, which is just the period of the steps, so we blamed it for the faults.
With 10 s the p99 was 381 ms, between runs of 358 and 386 without, and the loops had 17.4% of the samples, against 17.5 and 18.2.

These were **built and not timed.** They are in "Switch the loop's share of a burst by the environment, for trials", with a script that prints how long the loops ran and how long they waited for a core. The next commit removes them.

| switch | the question |
| --- | --- |
| `T_FETCH`, `T_BACKLOG` | Do the fields do better on the transport's threads, where each host has eight cores? |
| `T_CALLS` | Are 32 calls a turn too many, or too few? |
| `T_HAND_OVER` | Should the loop never wake a worker itself? |
| `T_LOOP_ONLY` | Does it get a core sooner if the transport's threads don't ask for short turns too? |

## A host that fails at full load

`counts` for 17 s on that machine, with the fault after 3 s, in one run each. None held the rate: they passed 173,000 to 193,000 handoffs a second.

| the others' worst wait | ms |
| --- | --- |
| 60 nodes, one killed | 188 |
| 60 nodes, one paused for 10 s | 453 |
| 4 nodes, one paused for 10 s | 479 |

All are within 1 s, so nothing was changed. On 4 nodes the fullest store reached its limit. A pause of 20 s there [does not fit](four-hosts.md#the-load-does-not-fit), and was not run again.

We looked for a rule again, by reading only, and found no safe one. The three other stores have 12,288 MiB, and must keep 11,800 before any rounding or unevenness. Of that, 3,100 is on its way to the paused host's workers, and
the third promise keeps it until they are expelled, after 30 s. The rest is two copies of each live value. So a put can be spared its wait only by leaving saved values with one copy that answers, or by passing `--memory`.
Even backups, the one safe gain known, left waits of 2.3 to 5.2 s.
