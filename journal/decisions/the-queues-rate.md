---
topic: Streams and teams
summary: "A queue's rate is set by its readers' round trips through the log. Running the log on its connections' thread gave 26%."
---

# The queue's rate

## The problem

The aim is 5,000 items a second among 64 writers and 16 readers, and `moorings bench queue` gave 4,300 on 32 quiet cores, of which it used seven.

The stream is always full, so the writers only wait. The rate is 16 over a reader's time for one item, which is four round trips in a row: the log for its loan, the owner to list it, the fetch, and the log for its `done`.
A round trip through the log woke a thread ten times, since a packet passed from the log's thread to that of its connections at each end, in both directions.

## What was done

The log is now a task on the thread of its connections. It yields once before each turn, so that all packets which have come are in one batch, and those of the last turn have left.
These are three runs of each in turn, of 5 s, on 32 quiet cores. The parts are means of one to three readers in each run, in ms.

| | items a second | `read`, with the listing | fetch | `done` | a node's loop, in cores | its log |
| --- | --- | --- | --- | --- | --- | --- |
| two threads | 4,367, 4,418, 4,348 | 1.75 to 2.08 | 0.36 | 1.17 to 1.44 | 0.71 | 0.36 |
| one | 5,516, 5,521, 5,808 | 1.43 to 1.52 | 0.41 | 0.91 to 0.97 | 0.84 | 0.38 |

On four cores that were full, it went from 2,409 and 2,187 to 2,757 and 2,599. The cost is that a leader can no longer seal packets on a second core while it makes the next entry.

Beside `counts` at its full load, in one run of `bench/queue_beside_counts.py`, that held its rate with 198,044 handoffs a second, and the queue had only 265 items.
`counts` by itself fills 30 of the 32 cores, so each of a reader's wake-ups waits for one. The two aims were met apart, and not at once on one machine.

**A wrong guess.** The runtime's first thread was taken to be its worker, and named `control` for that. In one run of three the second was. The task now names its own thread.

## What is left

The loops are the bottleneck now, and their profile is flat. None of these was built.

| option | estimate | why not yet |
| --- | --- | --- |
| Two batches of a node in flight. An operation now waits for the one before it, so a round trip is about one and a half. | 25% | The table keeps one receipt for each node, and every rule about repeats rests on that. |
| The node asks for a steady reader's next item along with its `done`, and takes it back if no read follows. | 35% | A loan that no program has asked for shows in `lent`, in a save's attempts, and in what `"drop"` spares. |
| The node confirms an item that has waited for room, and wakes its writer once and not three times. | 10% | What a `Timeout` has added would depend on one more state. |

## On many hosts

Every host is sent every entry, which is about 105 bytes for each item. The simulator charges the sender of a packet of the log 10 µs and 1 ns for each byte, and nothing for applying entries.
It has 64 writers and 16 readers on 80 hosts, and eight others that each put a value and append it to a quiet stream, every 20 ms. The waits are theirs, as p50 and p99 in ms.

| hosts | voters | others alone | beside the busy stream | its items a second | the log sends |
| --- | --- | --- | --- | --- | --- |
| 100 | an arbiter | 3.8, 4.5 | 4.9, 6.5 | 3,876 | 39 MB/s |
| 512 | an arbiter | 3.8, 4.4 | 7.3, 14.0 | 2,325 | 125 MB/s |
| 512 | five hosts | 5.8, 9.5 | 7.5, 11.9 | 2,532 | 142 MB/s |

So others' calls through the log take up to twice as long, or three times at p99, and no host loses its lease. The stream slows itself, since each party has one call open. No real cluster of that size has run it.

`testing/sim/src/queue` also runs a stream under faults. Its judge catches four of the streams' flaws. At first it caught two for the wrong reason and missed a third: a table that came by a snapshot had no flaw, so the hosts' tables differed.
Its other first failure was its own, too. It took a writer for open whose host had been expelled and had not yet heard so.
