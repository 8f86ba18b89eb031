---
topic: Moving and keeping bytes
summary: "Reusing warm pages, and still giving memory back."
---

# The store: where a node's values lie, and how memory goes back

Measured on a 32-core virtual machine (Linux 6.18, no huge pages for shared memory) while other work
kept 10 to 20 cores busy. The figures come from a throwaway program; `crates/shm/tests/store.rs`
holds the behaviour, judged by the file's block count rather than by the store's own books.

## The problem

Two demands pull apart. Freed memory must go back to the operating system soon, and a put or fetch
is much faster on pages that were used before:

| 1 MB | fresh pages | warm pages |
| --- | --- | --- |
| received from TCP into the node's mapping, p50 | 870 to 930 µs | 240 to 270 µs |
| written by a worker through a short-lived mapping, mean | 540 to 600 µs | 250 to 310 µs |
| written with `pwrite`, mean | 340 to 480 µs | 280 to 360 µs |

We expected a factor of ten. On this kernel it is about 3.5 for a receiver and less for a writer. That is
still over half a millisecond, twice in each exchange.

The pool has since become [larger and longer-lived](warm-memory.md).

## What it does

- **One sparse memfd**, 16 times the capacity and at least 4 GiB, sealed against resizing. A worker
  maps it once, so a fetch on the same host makes no system call. Addresses are free, so nothing is
  ever compacted. Fragmentation could in theory still refuse an allocation; we have not seen it.
- **Best fit among warm pages**, then a place that overlaps the longest warm stretch, then best fit
  among the rest. Allocating and freeing a value of about 1 MB among 5,000 live ones takes 1.5 µs.
- **Values up to 2 KiB share pages**, in slots of 64 to 2,048 bytes (0.1 µs). Usage counts whole pages,
  as the system does, so one surviving slot is charged its page.
- **One rule ages the pool.** Every 3 s a thread gives back the pages that have lain unused since its
  last look, down to 4 MB. That covers an idle node and a busy one with too large a pool. Whatever
  exceeds a tenth of the capacity goes at once. At 4 MB or less the thread has no timer.
- **A full host can fetch.** A fetched copy of any size up to the capacity is admitted unless the store
  is already a quarter over. The obvious rule, "used plus new at most twice the capacity", would let
  small copies fill the whole reserve. The price of ours is a worst case of 2.25 times the capacity.
  That bound counts the warm pool too: if freeing outruns punching, allocation is refused until it catches up.

We did not use an existing allocator: the choice of place has to know which free pages are resident.

## Giving back 2 GB without stalling the workers

Dropping a 2 GB value takes 20 to 50 µs, and the thread does the rest. We timed it down to the pool's
limit (1.6 GB punched) while a writer put 1 MB every millisecond. Three runs each:

| way of punching | memory back after | slowest `pwrite` meanwhile |
| --- | --- | --- |
| all in one call | 151 to 189 ms | 148 to 186 ms |
| steps of 2 MiB (76d1819) | 159 to 212 ms | 8.6 to 8.9 ms |
| steps, with a 20 µs sleep between | 237 to 290 ms | 0.5 to 1.6 ms |
| **steps, each unmapped first** (9ed166e) | 192 to 234 ms | 0.7 to 0.8 ms |

Wrong guess: that short steps would be enough. A step takes about 0.2 ms, yet a writer waited 8 ms.
It seems that the punching thread takes the file's lock again before the waiter has woken. Dropping the
node's own page table entries first is work that had to be done anyway, and it leaves a gap without the lock.

Workers have since moved from `pwrite` to short-lived mappings, which don't need that lock. Unmapping
first still seems to help a little: the slowest write was 0.6 to 0.8 ms in six runs with it, and 0.6 to
2.9 ms in six without. Memory was back in 167 to 249 ms. So a value of 2 GB alone uses most of the 250 ms
that we allow for freeing a large value.

## What it can't see

A process that reads a hole through its mapping makes that page resident, and the store does not
know. Workers read only stretches that they have been given, and core dumps leave the mapping out.
