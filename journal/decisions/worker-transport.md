---
topic: Moving and keeping bytes
summary: "Rings against a socket, and three ways to copy a put in."
---

# How a worker talks to its node

A handoff is a send, a delivery and a drop, and Tidewater makes 200,000 a second. Each crosses the boundary
between a worker and its node three times, and each put also copies its bytes across it.

All figures are from a 32-core virtual machine (Linux 6.18) that was also compiling, at a load of 3 to 6. Each
is the range over three runs. Both programs are in `crates/shm/examples`.

## Rings or a socket

`rings_or_socket` runs one worker and one echoing node, as two processes, with 32-byte records.

| load | transport | handoffs/s | round trip p50 | p99 | node CPU a handoff | worker CPU |
| --- | --- | --- | --- | --- | --- | --- |
| one node's share of full load | socket | 2,900 (paced) | 6–7 µs | 22–40 µs | 6.6–7.4 µs | 26–28 µs¹ |
| | rings | 2,900–3,000 (paced) | 4–5 µs | 25–33 µs | 3.4–3.8 µs | 24–27 µs¹ |
| one at a time, flat out | socket | 19,000–23,000 | 40–48 µs | 100–236 µs | 14–18 µs | 14–18 µs |
| | rings | 36,000–41,000 | 3 µs² | 84–155 µs | 7.0–9.1 µs | 7.2–8.8 µs |
| 256 at a time | socket | 510,000–520,000 | 263–272 µs | 353–418 µs | 1.8 µs | 1.8 µs |
| | rings | 3.7–3.9 million | 54–63 µs | 114–314 µs | 0.08–0.09 µs | 0.10–0.11 µs |

¹ Includes the benchmark's own sleep between handoffs.
² The mean is about 26 µs. We take the fast half to be rounds in which both processes shared a core.

We expected rings to cut the latency. At the real load they barely do: both sides are asleep, and a wake-up costs
the same whatever causes it. What they save there is the second wake-up, for the drop, which halves the node's CPU.
Under heavy load nobody sleeps, so nobody makes a system call, and rings are 7 times as fast for a twentieth of
the CPU. A client could batch its socket writes instead, but a message that sits in a worker's own buffer dies with
the worker, and one in a ring does not. So we use rings, and keep the socket for descriptors and for noticing death.

What follows from that choice:

- **The node announces its sleep once, not once for each worker.** The first plan had a flag in each session, which
  is 1,000 stores to contended cache lines for each nap. It is now one word on a page that workers map read-only, with
  a count of sleeps so that each worker rings at most once for each. The price is that several workers may ring
  for the same sleep. A writable word would avoid that, and would let one broken worker silence the rest.
- **No leader among waiting threads.** Each waiting thread sleeps on the ring's futex, and whichever wakes first
  files all the answers. There is no hop through another thread and no hand-over of leadership to get wrong. The price,
  not measured, is that each batch of answers wakes all of that worker's waiting threads.
- **A send returns only when it is in the ring**, so an `_exit` straight after it loses nothing. Drops must never
  block, so they overflow into a queue that the heartbeat thread drains, and sends wait behind that queue.
- **`put_async` completes on a second thread.** Its callbacks need Python's lock, and a heartbeat thread that waited
  for that would turn a long computation into an expulsion.

## `pwrite` or a mapping

Readers map the arena read-only, so a put needs some other way in. `ways_to_put` copies 1 MB at a time; times are
in microseconds.

| way | writers | warm p50 | warm p99 | fresh p50 | fresh p99 |
| --- | --- | --- | --- | --- | --- |
| `pwrite` | 1 | 269–281 | 360–371 | 337–418 | 621–1,061 |
| | 4 | 338–522 | **7,963–9,232** | 680–785 | **9,456–9,907** |
| map, populate, copy, unmap | 1 | 229–295 | 311–418 | 524–538 | 805–974 |
| | 4 | 233–247 | 329–598 | 711–1,051 | 1,034–1,725 |
| one lasting writable mapping | 1 | 131–238 | 246–326 | 564–677 | 771–921 |
| | 4 | 128–158 | 272–321 | 991–1,136 | 1,490–2,020 |

We built `pwrite` first (099d97c), because it is safe and has no page faults, and with one writer it looks fine.
But the kernel takes one exclusive lock on the file for each write, and with four writers the p99 is 8 to 10 ms, several
times the budget of a whole exchange. Ranks of a model step together, so they do put at the same moment.

A lasting writable mapping is faster by about 100 µs on pages that the same worker has written before. We turned it
down because one stray pointer in a Fortran model could then change any value on the host, silently. A put now maps
just its own pages, for just the length of the copy (552524c). That is slower than `pwrite` for one writer on fresh
pages, but it spreads over cores, so a put of 64 MB or more copies on up to four threads.
With no backup, a 1 GiB put into fresh pages took 0.40, 0.79 and 1.16 s on four threads, and 0.83, 1.33 and 1.31 s
on one. The machine's load was over 100 at the time, so trust only the direction of that.

Our first version of this benchmark used threads as writers. It made the short-lived mapping look two to three times
worse (warm p50 464–767 µs), because threads share an address space and workers do not.

## What the tests against real nodes found

- **A send that races its worker's expulsion.** At first a worker that was paused between its check of the expelled flag
  and its write would have reported success for a message that nobody read. We added a second check after the write
  (db4bc41), and that was wrong the other way: ringing the doorbell often gives the core to the node, so a worker that is paused
  as soon as its message arrives is usually still inside `send`. It then raised `Expelled` for a delivered message, in
  44 of 120 runs on one core. The flag now says how far the node had read.
- **A put just after a second host had joined** failed with `NotSaved`, because its node had not yet read the new view.
  The node now reads the registry at once and waits up to 2 s for a view with a backup in it.
