---
topic: The protocol
summary: "Already under 4 µs, and a B-tree that lost."
---

# CPU for each handoff

Two million handoffs a second on 8 nodes leaves a node's one thread 4 µs for each, sending and receiving
together. We expected to have to remove allocations, tree look-ups and a second encoding to get there.

We did not, at first: [later we had to](cache-misses.md). With `moorings bench relay --native`, 8 nodes passed 1.98 million a second at 0.85 cores each, or 3.4 µs
a handoff, while other work took most of the machine. That is one run of 6 s. Since the machine was shared,
the rest of this page compares CPU time.

## Where it goes

From `perf` on three nodes, at 2.6 µs a handoff:

| | share |
| --- | --- |
| finding a value's hold, and the holder in it | 21% |
| other hash tables, and posting a parcel | 14% |
| decoding and encoding, checksums included | about 10% |
| copying bytes | 6% |
| `malloc` and `free` | 5% |

So the largest cost is a look-up that misses the cache, and nothing else is large.

## What we tried

Four nodes and 12 workers. In each round the three builds ran at the same time, so that they met the same disturbances.

| µs of node CPU a handoff | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| **holds in the dense table** | 2.57 | 2.36 | 2.78 |
| holds in one hash table, as before 1672a23 | 2.64 | 2.33 | 2.69 |
| uncovered handoffs in a B-tree | 2.70 | 2.49 | 2.86 |

The dense table [saves memory](bookkeeping-memory.md) at no cost that we can measure. Handoffs are numbered in order
and mostly covered in order, so we guessed that a B-tree would stay in the cache and beat a hash table. It lost every
round. (It is a change of one type in `books.rs`, and was not committed.) A plain queue would be faster, but one
handoff that waits for a silent owner would keep the places of all those after it.

A message still costs two allocations on each node, for its handles and its body. Removing them could
save 5% at most, and would put lifetimes on every message, so they stay.
