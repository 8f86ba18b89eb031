---
topic: Moving and keeping bytes
summary: "Guessing from the line of code that made a put. Removed."
---

# Fetching a value before it is asked for

*This guess was removed when a put could [name its consumer](../decisions/aimed-puts.md). It is last in 84e6679.*

[Timing each step](../decisions/exchange-latency.md#a-second-look-at-each-step) showed 0.4 ms between a handle's arrival at a node and the start of its pull, in an exchange
of 4.4 ms. That is the worker's waking, reading the message and asking. A real rank is often computing when the handle comes, and then the whole transfer could be hidden.

But over 99% of handoffs are never fetched. Each new value of the full load goes to 100 workers, so fetching all that is new would move about 4 GB a second for nothing.

| how to guess | why not |
| --- | --- |
| The sender says so, with a flag | Programs that are already written would gain nothing. |
| By the receiving worker's habits | The same worker reads some values and passes on others. |
| By size | It would fit our benchmark, and nobody's program. |
| A handle that is fresh and has one receiver | The first of a hundred sends looks just like that. |
| **By the line of code that made the put** | Chosen. Nodes already keep that line, for `moorings ls`. |

Only the last was built. A handle that leaves the host of its put takes four bytes that stand for the line. Each node follows up to 16 such handles for each
line, until they are fetched or dropped or 10 s have passed. Once it has seen four, and while a quarter of the recent ones were fetched, it fetches the next on arrival.

The guess is an ordinary fetch in the worker's name, whose answer is thrown away. So the protocol did not change, and the copy is a spare that goes with the host's last handle.
It is made only while the store is under half full and little else is arriving, and is given up after a second.

## What it gave

In three runs each at full load, the time from the handle's arrival to the start of the pull fell from 0.40, 0.41 and 0.38 ms to 0.22, 0.29 and 0.23.
We had expected all of it to go. The node was waking the worker first, and only then sending the request. It now [sends first](../decisions/exchange-latency.md#a-second-look-at-each-step).

## What it costs

- **The threshold of a quarter is a judgement, and we knew the benchmark when we chose it.** Half of its timed exchanges go to a relay, so a threshold of a half would flicker.
  Each of those now moves 1 MB to the first relay for nothing.
- A handle that has been passed on has no mark, so the consumer behind a relay gains nothing.
- Values under 64 KiB are left out, to keep a table out of the path of millions of handoffs a second. So are containers.
- Values over 4 MiB are left out by default. They would gain the most, but a wrong guess costs the most, and we have not measured them.
