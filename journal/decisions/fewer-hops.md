---
topic: The exchange, and scale
summary: "Values that leave with their message, transfers on the loop, and what each kind of hop costs."
---

# Fewer hops in a put and a fetch

## The problem

A 1 MB exchange changed thread 16 times, where plain sockets with a backup change 6 times. At full load each change queues for a core. The aims were at most 8, and half of f7ed91f's p99.
**An exchange now takes 9 changes on a quiet node and 13 on a busy one. The p99 at full load did not move by this work alone.**

| | before | a loop with little mail | a loop with much mail |
| --- | --- | --- | --- |
| put | loop, worker, loop, thread, *thread, loop*, loop, worker | loop, worker, loop, *loop*, loop, worker | as before |
| send | loop, *loop, worker* | loop, *loop, worker* | loop, thread, *thread, loop, worker* |
| fetch | *loop*, thread, *thread, loop, worker* | none | none |

Italics are on the other host. A consumer that asks before the pushed bytes have come adds two changes, which overlap the transfer.

## What a hop costs

We recorded `sched_switch` and `sched_wakeup` during `counts` with 9 nodes and 150 workers on five cores, which has about the full load's share of each core. These are means, in ms:

| | from its waking until it runs | each time that it is preempted | preemptions for each waking |
| --- | --- | --- | --- |
| a worker | 1.2 to 2.6 | 0.8 to 1.4 | 0.15 |
| a loop | 0.35 | 0.6 | 1.1 |
| a transport thread | 0.45 | 0.55 | 0.3 |

So the hops are not alike, as we had believed. A worker's is the dearest. **A loop's costs more than a transport thread's,** because the loop loses its core in mid-turn, after 130 µs at the median, and nearly nine times in ten to a worker.
A loop ran for 21% of the time, waited to begin a turn for 19%, and stood preempted for 40%. That explains why [pulls on the loop](small-transfers.md) lost before.

## The changes

**The loop moves values of up to 2 MiB.** The earlier try gave the loop a runtime to sleep in. Now it polls the transport's own tasks, whose sockets wait in an epoll set inside its own. So there is no new engine: sums, encryption, hedging, detours and
reversals are the same code, and no rule has changed. A run ends after 1.25 MiB. Our first slice was a time, which every preemption used up. The loop takes one transfer at a time, and none while it has over 5,000 frames and requests a second, or 16 open calls.
With `--poll` the transport's thread no longer spins.

**A value is pushed with its first message.** This is [the guess that was removed](../superseded/fetching-ahead.md) when `to=` came, but the targets are for plain puts, and random consumers defeat a [learned backup](learned-backups.md).
It needs no new message between hosts. The owner says `Expect`, as for an aimed put, and the host's `Fetching` earns that line of code four more pushes. The node lays the bytes on the receiver's shelf as they come.
The simulator pushes with every third message, since any guess must be safe. **We knew the benchmark when we chose four:** half of its exchanges go to a relay, and each of those now moves 1 MB for nothing.
On [real machines](../runs/where-the-time-goes.md) that would be 15 ms of a link, to save about 3. So a value of over 256 KiB is pushed only where puts have been saved quickly enough to move it in 8 ms. We have not timed that rule on a slow link.

**A worker spins only where its node has found idle cores,** and tells of its copy's progress without waking the node, but for each whole MiB. A node that is awake still follows each piece.

**A worker has short turns while it is in a put or a fetch.** It gets no more CPU. The benchmark's floor does not do this, though any program could.

## What each gave

One exchange at a time to seven random consumers, on five cores of a full machine, with one switch for each change. Medians of 300, in µs, in two series:

| | 100 KB | 1 MB | its put | CPU at 1 MB | sleeps of the nodes' threads |
| --- | --- | --- | --- | --- | --- |
| before | 2,447 | 2,685 | 1,267 | 6,238 | 23.0 |
| the loop moves the bytes | 1,719 | 2,309 | 985 | 5,464 | 16.7 |
| | | | | | |
| the same, with short turns | 1,742 | 2,742 | 1,258 | 6,453 | 17.3 |
| and pushes | 1,886 | 2,250 | 1,168 | 5,334 | 13.1 |
| and progress that wakes nobody | 1,555 | 2,013 | 1,072 | 4,754 | 13.5 |
| and no spinning | 1,883 | 2,613 | 1,454 | 4,898 | 14.6 |

The two rows that should be alike differ by a sixth, so trust the sleeps more than the times.

`counts` on 60 nodes and 32 AMD cores, in three rounds of 8 s. Here the loop took transfers even at this load. Each cell is the p50 and the p99 in ms, with the share of the CPU that the machine's host took:

| | first | second | third | p99 over any handoff's |
| --- | --- | --- | --- | --- |
| before | 46, 140 (8.9%) | 30, 66 (4.3%) | 14.3, 29 (0.1%) | 2.8, 2.1, 2.1 |
| pushes, no spinning, quiet progress | 20, 59 (1.7%) | 13.6, 32 (0.3%) | 12.3, 32 (0.1%) | 2.0, 2.0, 2.1 |
| and the loop | 36, 111 (11.9%) | 15.6, 43 (0.8%) | 13.0, 32 (0.3%) | 2.1, 2.2, 2.3 |
| and short turns | 19, 49 (1.0%) | 14.6, 34 (0.9%) | 18.4, 42 (3.0%) | 1.8, 1.8, 2.0 |

Stolen time moves these far more than any switch does, and the rate was missed in the three runs that lost over 4%. What can be seen through that:

- Pushes take the fetch from 3.9 ms to 1.8 at the median, and add 0.6 to the handoff.
- **The loop gains nothing at this load,** and the load's own fetches took 3.9 ms with it and 2.9 without. So a loop with this much mail now leaves transfers to the threads.
- Short turns take a tenth off the p99, beside any handoff's, in all three rounds. We had expected a half, since a worker's waking is the dearest. But a worker that has just copied a megabyte has used up its share, and no short turn gives that back.

**Bound ranks got worse at first.** These are single runs of `bound` with four ranks on four shared cores, whose p99 is of few exchanges:

| | p99, ms | ms lost in a step |
| --- | --- | --- |
| before | 3.3, 3.4 | 4.50, 4.45 |
| all the changes | 11.3, 5.9 | 5.06, 4.97 |
| but for short turns | 6.7 | 5.12 |
| but spinning as before | 8.8 | 4.22 |
| but for the loop | 4.5 | 4.99 |
| but for pushes and quiet progress | 5.6 | 5.41 |
| **with no short turns, and spinning** | 4.8 | 4.75 |

A rank that sleeps lets its core halt, and one with short turns can only pass its own node. So a worker that is bound to one core has the last row. **Its p99 may still be worse than before,** and the loop is the suspect. That needs a quiet machine.
In the same two rounds, one exchange of 1 MB took 2,494 and 2,491 µs before, and 2,654 and 2,066 with all the changes. There the node never found idle cores, so nobody spun.

The kept rule for a loop with much mail, `counts` on four nodes, `burst`, and the ratio to one socket have not been timed on a quiet machine.

## The roofline, and where the rest goes

The floor is this design's roofline on a full machine: 3.8 ms at the median and 9.8 at p99 in the run where we took 12.3 and 32. Our median there, with the put's 7.0 ms divided in the proportions of a trace on five cores:

| ms | |
| --- | --- |
| 0.5 | the producer wakes |
| 1.6 | the round trip for room, two thirds of it the worker's wait for a core |
| 1.2 | the copy, much of it spent preempted |
| 4.0 | saving: three visits to loops at about 0.7, and two threads that each wait, copy and are preempted |
| 0.2 | the producer wakes again |
| 2.1 | the handoff, with the push beside it |
| 1.8 | the rest of the push, and the consumer's second waking |
| 0.3 | the check |

Any handoff's p99 alone was 15 ms there, and half of f7ed91f's p99 is 17. **So no path of a put can meet that target while every runnable thread waits so long.** That is a matter of the CPU of a handoff, and of who gets a core first.

## Not built

[A later page](trips-of-a-put.md) measured the first three.

| | what it could gain | why not |
| --- | --- | --- |
| Data threads with a lease from the loop | Three visits to loops become two to threads, about 1.5 ms of 12. | It needs a second place that answers puts, and rules for calling a lease in. We had time for one design, and built the one with no new rule. The trace now favours this one at full load. |
| Room that is ready for each worker | Two hops, which would make 7. | A worker of `counts` puts a megabyte once in 12 s, so only steady ranks would gain. The shelf could hold it, keyed by length. |
| Room that is ready for the whole node | The same for any worker: 1.6 ms of 12. | It [lost once](exchange-latency.md), on a machine with cores to spare. The store must be able to shorten a stretch, or it would serve only the benchmark's size. |
| The node reads the worker's memory | The same, and the worker's page faults. | A fault on a mapped file would block the loop, and many hosts forbid it. |
| One engine for fetches | Less code. | A pull on the link shares a packet with others, which a loop's task does not. |
| Lending pages to the socket | A fifth of the CPU at 256 MB. | No time was left. A receipt that never comes must keep the pages from being used again, and punching part of a huge page does not ensure that. |
