---
topic: Streams and teams
summary: "One value for each rank and step, gathered by a thread of rank 0."
---

# A team's writer

## The problem

A model that handed on its fields with `put_global` and `publish` was blocked for 24 to 90 ms a step, against 7 to 11 for ADIOS2's SST. Each field was a put with its backup and a round of messages through rank 0.
The aim is to block a rank for no more than 1.5 times a plain copy, for 3 large fields and for 40 small ones.

## The decision

A rank copies all its tiles into one value, sends rank 0 the pledge of that put, and returns. The pledge's message arrives once the value is saved. A thread of rank 0's library hears each rank in turn, appends, and tells them all.
A rank waits only if two of its steps are unconfirmed. Its layout goes along only when that changes, and rank 0 then checks that the tiles fit together.

- **A `write` is a team's call,** so it has the rules of a plan's run for repeats, signals and ends, with no new code. The writer has teams of its own, so its end leaves the model's plans be.
  It needs two, since a share that rank 0's thread has yet to read would look like a stray to rank 0's next `write`.
- **`flush` and `close` are not such calls.** If they were, a rank that flushed more often would take another's leaving for a death.
- **The thread never takes an append back.** It lets one be interrupted, which leaves it in line, and then flushes. A flush's `Timeout` names the cursor, and that goes to the ranks for their own.
  It first took any error of that flush but a timeout as the end, since it could not tell whether the step had been added. Now it asks the stream's writer, and a log that was stopped for 70 s lost no step.
- **A tile is a handle and an offset.** Such an array's tiling has version 2, and every other keeps its bytes. So it is sent, published, saved and read by C like any other, and an older release refuses it.
  A view of a value as a new kind of handle would have touched every path of a handle.
- **A reader holds a rank's value when it first reads from it,** inside that read, so a timeout and asyncio cover it.

## Figures

These are of the first design's copy and layout. [A later page](steps-beside-sst.md) has what replaced them.

All are from three cores of a machine that had a load of 50 to 110, with neither huge pages nor protection keys, and a build without LTO. They are medians in ms, of one run each, so differences under a fifth mean little.
`bench/team_writer.py` has five ranks on three nodes, which write in turn.

| for each rank | plain copy | first build | backup after the copy | and a tile's place checked once | the same, with each rank bound to a core |
| --- | --- | --- | --- | --- | --- |
| 1 field, 0.3 MB | 0.13 | 1.3 | 1.2 | 1.1 | 1.0 |
| 3 fields, 5.4 MB | 0.8 | 3.0 | 2.5 | 2.2 | 2.1 |
| 40 fields, 10.4 MB | 1.6 | 5.5 | 4.6 | 3.3 | 4.0 |
| 3 fields, 39 MB | 5.2 | 16.0 | 13.3 | 10.9 | 14.6 |

The last change can't help the last row, so that shows the noise. `moorings bench stream --workers 3 --nodes 3` has 16 MB for each rank, and all write at once. It gave 5.4 ms for 3 fields and 5.7 for 40, against 2.8 and 2.9, and 1.0 to 1.1 GB a second flat out.

**So the aim is missed: it is about twice a copy.** SST was not run beside it.

- A put usually starts its backup during the copy, to be saved sooner. Here nobody waits for that, and the transfer took cores from the copy.
- Checking each tile's offset, shape and fill value in Python took about 30 µs with cold caches, or 1.3 ms for 40.
- Listing the rows of strided tiles takes 50 to 220 µs.
- Most of the rest is the put's own: asking the node for room, and making the room writable and then read-only again. In the 39 MB case `mprotect` and `madvise` had 11% of the samples, and `memmove`, for both copies, 14%.
  Keeping a writer's next rooms open would remove both. That was not built, since no program has so far had the store's pages writable between calls.
  [Timers inside the call](../runs/checking-teams-and-steps.md#where-a-writes-time-goes) later gave these two only about 30% of the excess.

With 300 ranks and 40 fields, reading an item and two of its tiles takes 5.5 ms, against 2.7 with 16 ranks. The first takes 30 ms, to parse the layout. What still grows is fetching the layout, which is in every item.
It could be a value of its own, which readers keep.

A read of each field is a round trip of its own. So a band of 40 fields takes 20 to 37 ms here, against 4 ms for 3 fields with half the bytes. A call that reads many fields at once would mend that.
