---
topic: Streams and teams
summary: "A recorder of writers, readers and plots under faults, and five bugs outside the table."
---

# Checking streams

The [stream](../decisions/streams.md) was checked by someone who had not written it. The table's rules held everywhere. All five bugs were in the library and the launcher, which no model reaches, and four were about a call whose caller had stopped waiting.

## The record

`tests/audit/streams` runs ten client processes on real nodes, and starts each again when it dies. They write each call down before and after making it, with timeouts from 0 to 20 s.

- A queue has two cursors. Three threads share one of its writers, and three tasks that are often cancelled share another. Three trainers share one cursor, and a lone counter with a state has the other.
- A stream that drops has a model that resumes, and a slow counter.
- Each has a plot. Items and states are short or long, and have up to two handles.

```sh
PYTHONPATH=tests unshare -rn .venv/bin/python -m audit.streams FOLDER --voters 3 kill_leader cut_node stop_node
```

The judge has rules for each of the eight promises. Its only excuse is for a forced recovery: what the readers on its dead hosts saw may have been lost, and attempts are then not counted.
`tests/streams/test_streams_under_faults.py` is one short run, which then spoils its record in eight ways.

| cluster | faults | appends confirmed | verdict before the fixes |
| --- | --- | --- | --- |
| 4 hosts, arbiter | killed clients, a replaced counter | 976 | held |
| 4 hosts, 3 voters | 13: leaders, nodes and clients killed, paused and cut off, a cut link, a drain | 5,226 | held |
| 4 hosts, arbiter | 8: the arbiter killed, paused and cut off, nodes likewise, a drain | 1,382 | held |
| 32 MiB stores | filled four times, a kill, a drain | 3,470 | held |
| the same, spilling | filled twice, a kill, a drain, a cut | 2,341 | held |
| 3 hosts, voters and copies | four forced recoveries | 628 | [bug 5531](../bugs/5531-a-flush-confirms-a-lost-append.md) |

After the fixes, runs of the same five kinds with new seeds held, once the fault below was mended. One was on five hosts that all vote.

**A fault of the recorder's.** Four runs objected that an asyncio `flush` had returned with an item missing, each just as its worker was expelled. The flush had been cancelled, since a sibling task had raised, and the recorder wrote down only an `Exception` as an error.
It now records cancellations too. The first of those was taken for a gap in the fix of bug 5531. That bug's own record was of threads, which are never cancelled.

## By hand

| tried | found |
| --- | --- |
| a `done` that times out and is not repeated | [bug 5532](../bugs/5532-a-done-that-is-given-up.md) |
| threads at a full stream | [bug 5533](../bugs/5533-threads-at-a-full-stream.md) |
| alarms in 400 reads | [bug 5534](../bugs/5534-a-signal-as-a-read-returns.md) |
| a checkpointed job that leaves a stream | [bug 5535](../bugs/5535-a-job-that-leaves-a-stream-waits.md) |
| alarms in 400 appends | Nothing was added twice or out of order. Some that were interrupted before they began added nothing, as the promises now say. |
| 30 bad arguments, and each call in a forked child | Each was refused or did nothing, and the parent's loans and writer were untouched. |
| the death of a writer that waits for room, and of a plot with an item | The memory came back. A reader keeps its last state until it is dropped, even if it is closed. |
| 1,000 tasks that append to one writer at once | 59 items a second, against 430 for ten, since each looked for its turn every 0.5 ms. Each now sleeps by its place in line, which gave 387 against 722. Both are single runs on shared cores. |

The stream's author changed no existing fault test's limits, timing, load or seed.

## Left as it is

- A program can tell "nothing was added" from "The append goes on" only by the message. With a `step` it need not.
- `end=False` and a death outweigh any other writer's close, until the next opening. The guide now says how to avoid each.
- A stream that waits, and whose last cursor is removed under an open writer, keeps only its newest item.

## Not tried

C and Fortran under faults (they were read, and share the library), two faults at once, a frozen node's salvage, garbage in the calls, and more than four hosts.
