---
topic: Languages and tools
summary: "Addressed tickets against open ones."
---

# How a handle crosses MPI

A rank sends a handle and drops it at once. MPI may buffer the message for as long as it likes, and Moorings
can't see it there. Something else has to keep the value alive until every receiver has the handle.

## The options

- **An open ticket.** mpi4py pickles, and a pickled handle is an open ticket, so this needs no code at all. The
  value's owner and backup record the ticket, and the first load spends it.
- **An addressed ticket.** `dumps(to=...)` hands the handle to each receiver's node, which holds it in that
  worker's name. It needs each rank's worker id, so connecting becomes a collective.
- **Around MPI.** `worker.send`, with no MPI message at all.

`bench/mpi_handoff.py` runs all three from Python, with one node for each of four ranks, on loopback. Times are half
a round trip, over 2,000 new handles, and each is the range over three runs. The 32-core machine was busy
with other work, at a load of 50 to 160, so trust the order more than the size, and the p99 least.

| way | p50 | p99 | broadcasts in which a rank 0.5 s late got `HandleExpired` |
| --- | --- | --- | --- |
| MPI alone, with no handle | 1.8–2.6 µs | 4–14 µs | |
| open ticket | 300–383 µs | 2.2–2.6 ms | **60 of 60** |
| addressed ticket | 140–194 µs | 1.0–2.7 ms | 0 of 60 |
| `worker.send` | 42–66 µs | 0.28–0.38 ms | |

We use addressed tickets. An open ticket is simply wrong for a broadcast. It is also twice as slow, because both
`dumps` and `loads` wait for the owner and its backup, where an addressed `loads` asks only its own node. And nobody
frees it if its receiver dies.

`worker.send` is three times as fast again, because the sender waits for nothing. We could have hidden it under
`team.send`, with a token in the MPI message. We did not build that: the layer would have to own the worker's
mailbox and put MPI's tags and order back together, in two languages, and a Fortran rank could no longer
put a handle in a message of its own. The guide points to `worker.send` for those who want the speed.

## What a broadcast costs

One ticket names every rank, and the root waits until all their nodes hold it. Here the receivers are workers on three
other nodes, and nothing spins while it waits, as MPI does above.

| receivers | ticket | `dumps` p50 | p99 | `loads` p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 42–43 B | 39–63 µs | 0.3–1.0 ms | 13–20 µs | 0.1–0.5 ms |
| 16 | 72–73 B | 100–202 µs | 0.4–3.1 ms | 9–17 µs | 0.1–0.4 ms |
| 256 | 553–554 B | 507–831 µs | 2.0–7.9 ms | 54–73 µs | 0.3–0.7 ms |

The root pays 2 to 3 µs a rank, where MPI's own broadcast grows with the logarithm. An `allgather` makes such a ticket
at every rank, so its total cost is quadratic. We have not measured either beyond 256 workers, or across a real network.

`dumps` and `loads` for one receiver add up to well under the 140–194 µs of the ping-pong. We have not found where the
rest goes. We suspect that nodes wait for a core behind spinning ranks.

## What follows

- A message is the bare ticket as `MPI_BYTE`, not a pickle of it, so Python and Fortran ranks can share a communicator.
- The root of a broadcast is addressed too. Every rank then has a new handle, and the root can drop the one that it sent.
- `dumps` can fail, and the other ranks are already waiting. So a rank that has failed still takes part, with an empty ticket.
- With open tickets put in their place, the tests `collectives` and `sender_leaves` fail, as they should.
