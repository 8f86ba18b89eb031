---
topic: The exchange, and scale
summary: "What gave the full load its rate back, and the trials that did not."
---

# Removing direct delivery, and getting the rate back

## The problem

`counts` on 60 nodes made about 185,000 handoffs a second, where it must make 198,000 ([the runs](../runs/what-the-fixes-cost.md)).
[Direct delivery](../superseded/direct-delivery.md) had paid because a message's copy could wait a window, and go through the nodes in a batch.
The fix of [bug 3104](../bugs/3104-an-unflushed-message-is-lost.md) made every copy with a handle leave at once. After that each handoff did all the work of the old path, and a datagram's too.

| option | why or why not |
| --- | --- |
| Let copies wait again. | It brings the loss back. |
| Make `--no-direct` the default, and keep the code. | It still paid only on a load that no user has, as the last section shows. And it reached into every rule about mail, just as [those were to be rewritten](safe-mail.md). |
| Remove it. | Chosen. Its last whole version is in 8aeee3aa. |

Most of the removal was a revert of the commit that brought it. Its tests went too, but for three that were never about datagrams: those are in `tests/messages/test_messages.py`.
A careless pattern also deleted `saves/test_saves.py`, whose name begins like theirs. It was noticed and restored within minutes.

## What the removal gained by itself

Every run on this page is `moorings bench counts` with default settings on a 32-core AMD virtual machine. The builds of one table ran in turn. Each table had a machine of its own, and those differ by a tenth.

| 15 s | handoffs a second | p99, ms | nodes' cores | workers' cores |
| --- | --- | --- | --- | --- |
| f7ed91f | 199,740, 199,784, 199,874 | 83, 34, 33 | 13.1, 14.0, 14.1 | 13.9, 14.0, 14.1 |
| direct delivery removed | 199,890, 199,736, 198,226 | 54, 61, 121 | 13.0, 13.0, 12.9 | 16.4, 16.2, 16.3 |

So the rate was held, but only just, and on the next machine it was not.

## Where the workers' two cores had gone

A profile of the whole machine put nearly all of the difference in Python itself: 18,751 samples against 14,776, and only 5,415 against 4,354 in our extension.
The cause was the fix of [bug 332](../bugs/332-signal-in-the-last-step.md). Python looks for signals after a call, but not after reading an attribute. So each `send` and `recv` built a `functools.partial`, with a dict of keywords, and read a property of it.
That costs 0.7 µs in a warm loop, which looked harmless. At full load a worker wakes with nothing in its cache, and each object and lookup on the path is a miss.

Python does not look for signals after a subscript either. `_SEND[self, to, body, tag, timeout]` needs one tuple, and goes straight into the extension. With real alarms, 2,000 loops of `recv` lost no message on each of Python 3.11, 3.13 and 3.14.

| 15 s | handoffs a second | p99, ms | workers' cores |
| --- | --- | --- | --- |
| direct delivery removed | 194,996, 196,012, 195,793 | 118, 115, 121 | 16.7, 17.0, 17.0 |
| and subscripts | 198,971, 196,865, 197,291 | 101, 101, 120 | 16.2, 15.9, 15.9 |

That gained about one core. The second build also had the first moves of backups, which this load never starts.

**A mistake.** The first version returned Rust's `()` from `send` as an empty tuple. The tests of messages and signals did not notice; a sample in the guide did.

## What the rate really measures

A wrong guess was that the rate is missed when all workers fall behind. They don't: a saturated machine just makes larger batches, which is also why the busy cores stay at 30 whatever is saved.
But 46,000 handoffs a second are the first hops of new values, and the busiest owner makes 13% of those with blocking puts, 60 a second. Once a put takes it over about 14 ms, it falls behind for good.
In the runs below the rate fell under 198,000 just when the median put of up to 100 KB passed 13 ms. So the rate follows the wait for a core on each hop of a put.

## Trials

These were switches in one build that was not kept, in runs of 8 s. The first round had 330 s of waiting for its host's processors, mostly in its first run, so it is left out.

| switch | exchange, p50 | p99 | median put of up to 100 KB | busy cores |
| --- | --- | --- | --- | --- |
| none | 14, 17 | 30, 38 | 5.3, 6.3 | 29.9, 30.2 |
| another thread wakes any four workers, as in f7ed91f | 20, 26 | 43, 61 | 7.1, 10.1 | 30.6, 30.5 |
| the same for any two | 29, 18 | 68, 41 | 11.3, 6.2 | 30.8, 30.4 |
| workers never spin | 18, 13 | 39, 29 | 7.3, 4.8 | 29.5, 29.9 |
| the node asks for turns of 100 µs, and not 500 | 23, 19 | 49, 39 | 8.9, 6.9 | 30.2, 29.9 |
| no Python frame round `send` and `recv` at all | 19, 15 | 42, 41 | 7.7, 5.4 | 30.2, 30.2 |

We had guessed that the busiest node was starved of its fair share, and that more threads would give it more. They made things worse.
No switch stands out of the noise in the waits. The last row shows that the subscripts have left little to gain there.

Never spinning did seem to save half a core. So a spin was made to end once three of its yields had given the core to another thread ("End a worker's spin once others keep taking its core", undone by the next commit).

| 12 s | handoffs a second | p99, ms | seconds waited for the host's processors | an idle cluster's p50, ms |
| --- | --- | --- | --- | --- |
| spinning as before | 197,961, 199,781, 199,909 | 86, 53, 32 | 51, 20, 5 | 2.6, 2.6, 2.9 |
| ending it | 200,034, 199,831, 198,622 | 42, 45, 82 | 7, 13, 57 | 2.8, 3.1, 2.5 |

Both follow the time that the host took away, and nothing else shows. The margin that is wanted must come from fewer hops in a put.

## The result

With all the new rules in, the two builds ran in turn for 15 s. The rate was held three times of three, twice narrowly.

| | handoffs a second | p99, ms | seconds waited for the host's processors |
| --- | --- | --- | --- |
| 8aeee3aa | 181,944, 185,442, 189,787 | 2,484, 307, 207 | 38, 4, 2 |
| 88f1d938 | 198,672, 200,001, 198,565 | 92, 51, 88 | 21, 4, 18 |

The workers still take about 16 cores where f7ed91f's took 14, though not on one machine in turn. What is left of that is untraced.
One run of `ensemble` received 200,144 a second by its workers' count, while its nodes counted 189,191. We did not look into the gap.

## What the removal cost

8aeee3aa and the build with all of these changes ran in turn, three times.

| | 8aeee3aa | now |
| --- | --- | --- |
| one node's single handoffs, thousands a second | 543, 540, 507 | 356, 359, 322 |
| its 1 KB puts, likewise | 70, 62, 63 | 62, 63, 64 |
| `burst`'s p99, ms | 185, 183, 181 | 171, 185, 183 |
| one exchange of 4 KB on an idle cluster, ms | 0.66, 0.68, 0.70 | 0.61, 0.68, 0.67 |
| of 1 MB | 2.0, 2.0, 2.0 | 1.6, 1.9, 2.1 |
| of 16 MB | 12.3, 11.4, 12.5 | 13.1, 12.8, 12.4 |
| of 128 MB | 50, 49, 32 | 51, 48, 48 |

So there was a load on which it still paid: one node with 128 workers that do nothing but hand over, where the loop is the limit and a datagram went round it. That lost a third.
Each of those handoffs now takes 34 µs of CPU in all, where it took 43. The brief's load has 6,700 a second on each host, in and out together.
