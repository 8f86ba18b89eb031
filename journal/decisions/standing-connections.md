---
topic: The exchange, and scale
summary: "Short values go unasked on connections that stand open for that. Taking the loops out of the chain as well gained little, and was not kept."
---

# Standing connections

**The loops stay in the chain.** A prototype that took them out of every hop after the put's room gained 14 to 24% of the median exchange, and nothing sure of the p99. About half of that came from its plainest part, in which bytes leave unasked and no request is made.
Only that part was made safe. It replaces the guessing by which values had been sent ahead.

**Over loopback it misses the 15% that a new path should gain by itself.** Before short values were [lent](lending-short-values.md) it took 5 to 20% off the median. Lending landed first, and beside that it takes off 2 to 9%, and typically a tenth of the p99.
So its removal was made ready, and [both builds ran on separate machines](../runs/the-main-job-on-separate-machines.md), where a request costs a real round trip. **There it took 34 to 45% off the p99 of stepping ranks with 64 KB,** in all twelve pairs of runs, and 11 to 15% off the median.
With 1 MB, which fills those links, it took 6 to 10% off the median, and it made no difference to `counts`. It was kept for the first of those. It has about 500 more lines than what it replaces, and changes no rule of the protocol.

The prototype is "Try taking the loops out of an exchange's chain", and the next commit removes it. What stays is "Send short values unasked on standing connections, in place of guessing".

## The problem

[Ranks that step together](stepping-ranks.md) each put 1 MB, send the handle to a consumer that changes, and fetch. A timeline had shown hops between workers, loops and data threads to be 60% of that chain.
A source sent a value ahead on the connection on which it guessed that the next request would come. With four ranks on a host that was right for three transfers in four, and with six it had been tried for under a fifth. Even a right guess cost a request, and woke the source's thread for that.

## The prototype

Each hop has a switch. The processes of one machine share words in a file, where a real build would have needed leases and places in a worker's session. So the figures flatter it.

| switch | what it does |
| --- | --- |
| `stand` | The source sends unasked, on a connection of its own. The receiver's thread takes room with no word from its loop. |
| `ack` | `Kept` comes back on that connection, and the source's thread wakes the worker. |
| `shelf` | The receiver's thread wakes the worker that fetches. |
| `copy` | The worker tells the source's thread of each piece that it has copied. |
| `send` | The worker's `send` wakes that thread for the second transfer. |

The load is the prototype's `bench/stepping.py`, with four hosts of four bound ranks on 16 virtual AMD cores, over loopback and without LTO. Variants take turns every eight steps.
Other work ran on the machine's other cores, so **compare only within a run.** Variants that were by mistake the same differed by 3% at the median in one run, and by 17% in the next.

| ms, one run; each row from `stand` on adds to the last | p50 | p99 | nodes' CPU for one |
| --- | --- | --- | --- |
| sockets | 2.17 | 3.1 | |
| store | 3.84 | 8.6 | 2.00 |
| `stand` | 3.50 | 9.7 | 1.93 |
| `ack` | 3.67 | 10.2 | 2.16 |
| `shelf` | 3.39 | 14.2 | 2.04 |
| `copy` | 3.12 | 9.1 | 1.98 |
| `send` | 3.18 | 8.0 | 1.94 |

| p50 (p99) in other runs | store | `stand` | all five |
| --- | --- | --- | --- |
| ranks sleep in place of computing | 3.27 (5.3) | 3.10 (4.8) | 2.83 (4.3) |
| ranks never spin | 3.51 (9.8), 4.09 (10.9) | 3.26 (8.7), 3.73 (11.0) | |
| the same, when the machine was slow | 6.11 (14.7), 5.94 (14.3) | 5.27 (11.5), 4.74 (12.4) | 5.09 (11.8), 4.68 (11.9) |
| and pages are lent, with no receipt | 5.08 (12.9), 4.62 (12.8) | 4.67 (11.6), 3.86 (10.5) | 4.08 (9.8), 3.53 (11.2) |
| against a build with real lending | 4.35 (10.1) | 4.24 (11.0) | 4.22 (11.6) |
| the same, on three hosts of five | 5.76 (12.9) | 5.20 (11.0) | 4.79 (10.7) |

So the four switches that take the loops out add 0 to 13% to `stand`. They would need a second place that answers puts, a copy that is read before its node knows of it, and leases for both. None was made safe.

These gave nothing beyond the noise, in two runs each:

- **Room that is granted ahead.** A thread that waited for its loop's word had medians of 3.26, 3.82, 5.42 and 4.92, against 3.26, 3.73, 5.27 and 4.74. So admission was left as it is.
- A thread for each connection, in place of the crew's few.
- Threads that are bound to the core of the rank that waits for them.
- Waking the reader only once, by `SO_RCVLOWAT`, and sending only whole values.
- Naming the connection, on the connections that pulls use, with all transfers off the loop: 3.46 against 3.51, and 4.45 against 4.09.

## What was built

- A source dials up to eight connections to a peer, one for each time that it finds none free. The first such time it dials none, since most pairs of a large cluster exchange little. All but one close after 30 s idle. A detour has none.
- It says `Short::Coming` on the link, just before `Keep` or `Expect`. With no connection free it says nothing, and the value is pulled. In the stepping load 98 to 99% of values went unasked, and none was late or thrown away.
- The receiver admits the value as before. Its pull asks nobody and has no thread. The thread that sees the first bytes begins it, with that connection as the reply to its first request. So checksums, stalled writers, slow sources and second sources are all the pull's old code.
- A pull that has waited 10 ms gets a thread at the next chores. It asks another source after the usual patience, and the same source after 0.4 s. That outlasts a lost packet, since on a full link only the bytes sent count.
- Bytes that no pull wants are thrown away, and that peer must then ask for 64 times as many ([bug 6464](../bugs/6464-refused-values-cross-a-link-twice.md)).
- A connection gets a value only if TCP says that it is open and has sent all that it had. That bounds what a slow or paused peer is sent, with no answer for each value.
- Nothing watches the source's end, so a receipt wakes nobody. It is read when the value is freed ([bug 6461](../bugs/6461-unread-receipts-keep-freed-room.md)).

The simulator has no new rule. To the protocol this is still a pull that ends with the value's bytes, from a source that it has named.

## What it gains by itself

Here two clusters take turns every 16 steps within one run. One is the commit before, which has lending. The first five runs are of a draft that held its receipts back, and in three of those the loop never sent.

| before, and after, in ms | p50 | p90 | p99 | nodes' CPU for one |
| --- | --- | --- | --- | --- |
| draft, 4 hosts of 4 ranks | 3.31, 3.18 | 5.7, 5.7 | 8.6, 8.2 | 1.51, 1.46 |
| | 3.13, 3.06 | 5.3, 5.4 | 8.9, 8.3 | 1.46, 1.42 |
| | 4.35, 4.15 | 7.1, 6.9 | 10.1, 10.0 | 1.96, 1.92 |
| draft, 3 of 5 | 5.76, 5.28 | 9.7, 7.8 | 12.9, 11.1 | 2.28, 2.21 |
| draft, 2 of 8 | 3.91, 3.68 | 7.7, 6.4 | 10.5, 9.8 | 1.37, 1.25 |
| 4 of 4 | 3.44, 3.25 | 6.1, 5.2 | 11.2, 9.8 | 1.64, 1.55 |
| | 3.72, 3.56 | 5.9, 5.3 | 9.1, 8.3 | 1.70, 1.64 |
| 2 of 8 | 2.92, 2.70 | 3.8, 3.6 | 7.0, 6.4 | 0.94, 0.91 |
| | 3.55, 3.47 | 6.7, 6.3 | 10.9, 9.8 | 1.14, 1.15 |
| 4 of 8 that sleep, two on a core | 5.90, 5.81 | 9.0, 9.7 | 12.1, 13.2 | 1.73, 1.75 |
| | 5.26, 5.06 | 8.4, 7.7 | 16.3, 12.0 | 1.61, 1.46 |
| the same, with the draft | 5.99, 5.43 | 10.5, 7.5 | 17.1, 12.5 | 1.81, 1.56 |
| 4 of 4, with 64 KiB | 1.81, 1.64 | 3.0, 2.5 | 6.5, 5.8 | 0.69, 0.69 |
| the same with 4 MB, on an overloaded machine | 11.8, 11.2 | 20.3, 18.2 | 44, 41 | 4.35, 4.04 |
| draft, one rank on each host | 1.55, 1.58 | 1.9, 1.9 | 2.4, 2.2 | 1.56, 1.55 |

With one rank on a host, a source that always used another thread took 1.70 ms. So the loop still sends while it has time, though it never reads such a connection. On an overloaded machine that load went from 5.07 to 5.82 in one run, and from 3.65 to 3.32 in the next.
Whole runs of `bound`, one after another, were too noisy to tell: 3.89, 3.71 and 3.16 before, and 3.56, 3.17 and 4.68 with the draft.

[Eight ranks on each of four hosts](stepping-ranks.md#all-together) were timed later. Six runs of a smaller `counts` all ran out of time while they were being set up.

## Wrong guesses

- We took the hops for the cost, as the timeline suggested. But a full step is bound by the CPU: each core has about 1.6 to 1.9 ms of a node's work, and 0.7 to 0.9 of its rank's. A thread that is woken sooner only waits for a core. This is [the second time](trips-of-a-put.md) that a trace has flattered a hop.
- We expected the gains of this and of lending to add up. They overlap, probably since both take work off the loop.
- Five runs showed about a fifth for `stand` beside lending. Their baseline broke its connection at each wrong guess, by a mistake in the trial's lending, so they are left out.
- We aimed at two wake-ups of data threads for a transfer. There are still three.

## What stands in the way

With every hop removed, the p99 stayed at 8 to 12 ms. In timelines with and without `stand`, many legs had a p99 of 3 to 4 ms. That is one tick of the scheduler, which a node's thread waits behind a rank that has gone on to compute. With ranks that sleep, all five switches gave 4.3 ms against the sockets' 2.5.
Of the nodes' CPU, the data threads take about 0.5 ms for a transfer, and the loop about 0.7 ms for an exchange although it moves no bytes.

## Tests

`transport/tests/sockets/standing.rs` has the orders in which the word, the pull and the bytes can come, and what happens when any is missing, damaged, cut short or held up. It passed twenty runs on busy cores with delayed threads.
Two tests went with the guessing: that a pull passes over another value, and that a source which has lost a race can send ahead again. The other six were rewritten for the new calls.
A record of clients' requests under faults had no objection in two runs of the draft, with 37 and 19 faults. The second had stores of 100 MiB, and faults that were aimed at links.
It had none with the final code either, in a run with 31 faults. An earlier run of that seed was void, since the disk filled and the recording worker died of it.
