---
topic: The exchange, and scale
summary: "Why the cores stay at 30, and a line of wake-ups that was removed."
---

# The CPU of a handoff, and the queue that it makes

## The problem

`counts` fills 30 cores of 32 with 200,000 handoffs a second, which is 150 µs each. The p99 of its 1 MB exchange was to be halved by making a handoff cheaper.
**No handoff is cheaper now.** This page says why little is left to cut there. It also has a design that let messages, and not transfers, do the waiting.
**That gained nothing at full load on a quiet machine, and was removed.**

## How it was measured

*The small load* is an eighth of `counts`, on four cores of a busy AMD virtual machine, in a build without LTO:
`--nodes 8 --workers 125 --values 3750 --puts 57 --floor-rate 5 --memory 1GB --watch-rate 0 --exchanges 20`. Some runs had 4 or 8% fewer handoffs.
Its neighbours moved the median between 13 and 37 ms within minutes. So variants took turns of 0.7 s **within one run,** and only the rows of one table can be compared.
Each row has 130 to 240 exchanges, so a median is good to about 2 ms, and a p99 says little. Waits for a core are from `/proc/*/schedstat`.

## Why the cores stay at 30

The machine is not nearly full. It is **overfull, and the queue for its cores is what makes the load fit.**

| the small load, on 4 cores | runs a second | µs a run | µs waited before each | threads waiting, on average |
| --- | --- | --- | --- | --- |
| workers | 23,600 | 88 | 990 | 23 |
| loops | 16,300 | 91 | 238 | 4 |

With no queue, 25,000 handoffs would need about 26,000 runs of workers and up to 50,000 of loops, since a sender's node and a receiver's each wake. That does not fit. So the queue grows until
each run finds enough to do. A saving therefore never shows as an idle core. It shows as a shorter wait, and more and smaller turns, until the demand without any queue is under the number of cores.
We estimate that demand at 36 cores, taking 25 µs for the fixed part of a turn. So judge a saving by the wait before each run, and not by the cores.

Nearly all who wait are workers with a message. An exchange pays for that twice. Each of its workers' wake-ups joins that queue. And it needs about 3 ms of CPU, of which a fair scheduler gives it
one share in six or seven while it runs. Short turns can help only with the first.

## Where the microseconds go

This is `perf record -a` of the full load at dda5ddc6, on 32 cores. **The machine's host took 10 of them,** the load made 184,000 a second, and turns were several times as long as usual. So trust the shares.

| | cores | µs a handoff | the most of it |
| --- | --- | --- | --- |
| workers: the interpreter | 6.3 | 34 | the benchmark's own loop, and making objects |
| workers: our extension, and the C library | 2.5 | 14 | no one function |
| workers: the kernel | 4.5 | 24 | sleeping 1.0; being preempted 1.0; page faults 0.8 and `madvise` 0.8, of which 1.4 wait for other cores to flush their TLBs |
| loops: our code, and the C library | 4.4 | 24 | owners' lists and holds, about 1.6; the cipher, about 0.2; the allocator, about 0.2 |
| loops: the kernel | 4.0 | 22 | `sendto` 1.6; waking workers 0.9; `recvfrom` 0.5; being preempted 0.4; `epoll` 0.2 |
| transfers | 1.4 | 8 | |
| the benchmark's questions; the reclaimer; heartbeats; the allocator's thread | 0.6; 0.5; 0.3; 0.2 | 9 | |

A handoff made about 0.6 context switches, 0.4 wake-ups and 1.3 system calls in that run, and 1.6 switches in the small load. A wake-up costs its waker about 8 µs, nearly all for the interrupt.

**The roofline.** `bench/plain_handoffs.py` has no store, and sends each message as one datagram. It took 109 µs a message on that starved machine, and [74 on a quiet one](node-loop.md), where our workers take 76 to 81.
So the workers are within a tenth of any Python process that wakes for each message, and that is half of the machine. [The skeleton](cold-handoffs.md) puts the nodes' floor at a quarter of what they take.
The demand would have to fall by 8 cores, which is 40 of the nodes' 66 µs. No single item above is a tenth of that.

## What was tried

The variants are in the commit "Switch ways of waking and scheduling during one run, for trials", and the next one removes them. A script set the loops' and the transport's turns from outside.

**Reading page tables ahead lost.** Trivial functions such as `__errno_location` cost 0.4 µs, so we guessed at walks of cold page tables. A woken worker prefetched one line in each 32 KB of the
interpreter, the extension and the C library. Workers with and without that ran side by side. Their median CPU was 14.7 ms a second without, and 15.1, 15.2 and 14.9 in three forms with it.

| the scheduler's turns | exchange: p50, ms | p90 | workers' wait, µs |
| --- | --- | --- | --- |
| as it was | 16.1 | 29.0 | 990 |
| workers never spin | 14.1 | 23.8 | 995 |
| and a worker has turns of 100 µs during a call | 14.7 | 26.0 | 1,017 |
| no spinning, and the node has ordinary turns | 12.6 | 22.2 | 979 |
| all of those, and the loop preempts nobody | 12.8 | 21.0 | 1,060 |

So spinning costs an eighth on a full machine. Workers now spin only when their node counts idle cores, which came with the work on the hops of a put. Short turns for a caller gain nothing.
Ordinary turns gain a tenth here, but a node among bound ranks needs short ones, and the next table shows that the line leaves them nothing to gain.

| who waits, and where. Nobody spins but in the first row. | exchange: p50, ms | p90 | over three relays: p50 | workers' cores |
| --- | --- | --- | --- | --- |
| as it was | 31.6 | 54.0 | 42.7 | 2.08 |
| ordinary turns | 28.3 | 49.4 | 41.5 | 2.11 |
| a window: the loop wakes a receiver once the last has run | 25.2 | 38.9 | 45.0 | 2.00 |
| **a line: a thread with the idle policy wakes receivers** | 22.2 | 35.1 | 41.4 | 1.95 |
| the line, with ordinary turns | 22.0 | 36.2 | 39.0 | 1.97 |

The window also leaves cores idle behind one slow worker, so it lost. A line whose thread yields after each wake-up was no better, in two runs. With a limit of 4 ms in place of 10, the line had three quarters of its gain.

## The line

It is in "Wake a crowded host's receivers as its cores come free" and the commits after that, until "Remove the line of wake-ups, which gained nothing at full load".

Some work has to wait, and the only choice is which. So on a crowded host a message goes into its ring as always, but its receiver's wake-up goes to the `usher`, a thread that the kernel runs only
when a core has next to nothing else to do. Answers to calls are never in that line. The kernel's queue gets shorter, and the steps of a put or a fetch share their core with fewer others.

This is not [slack](../superseded/slack.md) again. Nothing is guessed about a message, all messages are alike, and the wait ends with the first free core. But it is a priority, and **messages pay for it:** by the last table, a relay took 3.7 ms before, and 6.4 in the line.
An exchange with one message gains, and one with four is level.

| rule | why |
| --- | --- |
| Only once over a quarter of the watched wake-ups are still unread when the next comes, 250 µs or more later. | A lone message or a conversation must never wait. At first it took a half, and the line went on and off: 23.9 ms, against 18.9 for always on and 28.0 for never. |
| Only within a second of a call that a worker slept through. | `bench handoffs` on four cores has no transfer to gain for. With the line it made 57,000 and 59,000 a second, against 81,000 and 62,000, and a node's CPU doubled. |
| The loop wakes whoever has waited 20 ms. | The thread may get no core. In the small load that was about a tenth of the wake-ups. |
| After 100 ms of only such waits, the line closes for 2 s. | Beside programs that never rest it could only add delay. With 10 s, the benchmark's set-up closed it for much of a run. |
| The thread takes no lock that the loop needs, and ends when unused. | A starved thread must hold nobody up. A node that is killed while it exists still needs a core for it. |

| as built, but for the second rule, and with the new path of puts | exchange: p50, ms | p90 | p99 | over three relays: p50 | p99 | workers' wait, µs |
| --- | --- | --- | --- | --- | --- | --- |
| no line | 31.4 | 46.8 | 78 | 49.3 | 98 | 2,151 |
| **the line** | 26.5 | 42.6 | 60 | 48.3 | 91 | 1,647 |

Beside four programs that never rest, 32 workers made 6,400 handoffs a second. Their p50 and p99 were 0.95 and 8.9 ms before, and 0.77 and 7.8 with the line and no spinning, in one run each. We did not check whether the line opened.

## The line at full load

These are on 32 cores, with the variants in turns within one run, and 60 exchanges of each kind a second (40 in `ensemble`). The build had the new path of puts. No run had an error, and all passed the gate.

| a quiet machine | exchanges | p50, ms | p99 | over three relays: p99 | workers' wait, µs | loops' |
| --- | --- | --- | --- | --- | --- | --- |
| `counts` on 60 nodes, at 199,875 a second: no line | 1,044 | 13.6 | 36.3 | 54 | 429 | 312 |
| the line | 1,009 | 13.3 | 36.4 | 54 | 420 | 308 |
| on 4 nodes, at 200,306: no line | 405 | 6.6 | 11.7 | 21 | 152 | 114 |
| the line | 417 | 6.7 | 12.4 | 19 | 150 | 114 |
| `ensemble`, at 202,906: no line | 270 | 57 | 181 | 335 | 2,416 | 753 |
| the line | 282 | 43 | 194 | 324 | 2,524 | 670 |

`ensemble` had only 4 s to warm up, and the CPU counted in its two rows differs too much to be right, so trust those least. On 60 nodes the workers' main threads took 15.7 cores in 189,000 runs a second, which is 79 µs a handoff.
The loops took 12.7 in 118,000, which is 64.

The rows are so alike that the line may seldom have opened, and we did not count that. So one more run forced it open. **Its cores waited 253 s for their host,** and it made 194,054 a second.

| a starved machine, 575 exchanges in each row | p50, ms | p90 | p99 | workers' wait, µs | workers' cores |
| --- | --- | --- | --- | --- | --- |
| no line | 42.6 | 106 | 248 | 1,438 | 14.3 |
| no line, and ordinary turns | 41.7 | 106 | 198 | 1,391 | 14.1 |
| the line, as built | 40.8 | 118 | 290 | 957 | 13.2 |
| a line that never closes | 36.1 | 83 | 166 | 854 | 13.1 |
| the same, for every message | 31.1 | 80 | 169 | 653 | 13.1 |

**The wrong guess** was that the small load stands for the full one. Its workers wait four times as long as its loops, and at full load on a quiet machine the two wait about alike. The kernels differed too: 7.3 and 6.18.
The line helps a machine that is far over its limit, and most without the rules that protect other loads. That does not pay for 300 lines, slower messages and a thread that can starve.
A line for every message has not been run on a quiet machine, and is the one experiment left.

## The gap in `ensemble`'s counts

Its workers once counted 200,144 handoffs a second, and its nodes 189,191. The benchmark noted the time, read a thousand files in `/proc`, and only then asked the nodes. The load ends a second after the last sample's time,
so on a full machine that sample can miss the end. It now asks the nodes first. **That did not close the gap:** the run above had 202,906 and 173,408, while `counts` agreed within 0.3%.
Nodes don't count carried handles, and `ensemble` repeats notices whose small values it has fetched, so that is our next guess. It is untested.

## Missed

- **The p99 of `counts` and `ensemble`** gained nothing from this work.
- **Bound ranks.** With one rank on each of four hosts, 200 handoffs a second from each added 5.8 ms to a step, under a profiler. Ten sent and ten received add 13 runs of the loop, of about 120 µs each.
  A fifth of the loop is in `epoll`, a sixth in `sendto`, and the rest has no peak. The line does nothing for ranks that never sleep.
- **One node's single handoffs** are as they were.

## What is left

- Heartbeats wake each worker eight times a second, for 0.3 cores. Fewer would change how soon silence is noticed.
- The TLB flushes under a worker's `madvise` and page faults wait for every core that the process has lately run on, and so multiply stolen time.
- The owner's lists and the holds miss the cache for 1.6 cores. A window of 1 s saved about 0.3 in an earlier trial.
