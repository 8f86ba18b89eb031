---
topic: The protocol
summary: "Hash tables that are mostly empty, what a heap profile added, why it crept, and three allocators side by side."
---

# Memory for each handle

The aim is at most 128 bytes of node memory for each live handle at full load, where a node has 50,000
handles of about 24,500 values. The figure is the growth of the nodes' private memory since before any worker
connected, so it counts sessions, links and buffers too. It began at 180 to 200 bytes.

Other work kept this machine overloaded (load averages of 100 to 700 on 32 cores), so this page gives
bytes and CPU time, and no waits. Overload makes the figure worse in two ways: queues are longer, and the
benchmark falls behind, so that fewer handles are live at the end to divide the peak by.

## Where it went

A hash table whose keys come and go fills with tombstones, and then doubles unless it is under half full.
By that rule, a node's 24,500 holds of 72 bytes lay in 65,536 buckets, which is 96 bytes a handle. Each
owner's list of 100 holders lay in 128 or 256 buckets of 17 bytes, up to 44 more.

We fixed those two (1672a23), expected about 100 bytes, and measured 133. Boxing the record of each copy
made that 132. So we stopped guessing and ran one of the 60 nodes under `heaptrack`:

| at its peak of 7.1 MB | KB | what we did |
| --- | --- | --- |
| holds, a fifth of it reserved and never touched | 2,306 | |
| holders beyond the two that fit in a hold | 889 | three fit, at 16 bytes each in place of 20 |
| each session's buffer of requests, as large as its largest burst | 641 | shrinks to 4 KB |
| links' buffers | 567 | shrink to 2 KB |
| owners' lists | 399 | 12 bytes an entry in place of 16 |
| the workers that each session must hear the end of | 306 | |
| the index of holds | 271 | |
| uncovered handoffs and receipts | 249 | |
| the tasks that serve bulk connections | 196 | |

We also suspected the allocator. `malloc_trim` in a loaded node gave back 120 KB of 7.5 MB, so we left it alone.

## The first round

It ended at about the limit, and was not shown to be under it. None of these runs held the full rate.

| build | run | handles at the end | private MB of 60 nodes, first and last | bytes a handle |
| --- | --- | --- | --- | --- |
| dense holds, sorted lists | 40 s | 2.91 million | 438, 468 | 133 |
| copies boxed | 25 s | 2.96 million | 457, 474 | 132 |
| smaller buffers, three holders a hold | 20 s, a host killed | 2.81 million | 402, 436 | 127 |
| | 24 s, a host paused | 2.92 million | 419, 451 | 128 |
| | the same, load average 450 | 2.55 million | 410, 463 | 149 |
| | 90 s | 2.69 million | 427, 465 | 143 |
| | 70 s | 2.50 million | 432, 461 | 152 |
| 12 bytes a list entry | 60 s | 2.82 million | 427, 472 | 137 |

The last step should save about 5 bytes a handle, but its one run does not show it; other changes to the node
came in with it. In the 90 s run, the growth fell from 10 MB in the first ten seconds to 1 MB in the last.
Next would be the sessions' sets of workers, which could be one set for the node, and the bulk connections' tasks.

## The second round

Runs of 300 s then gave 131 to 151 bytes, and rising. A profile's *peak* had misled us, because it comes when the workers drop everything
at the end. So we cut `heaptrack`'s record at two moments of the run, and compared what was live. Nothing leaked. Hash tables
had doubled because of their tombstones, and queues had kept the size of their worst burst.

| KB in one node | before | after | how |
| --- | --- | --- | --- |
| holds, with what is reserved | 2,562 | 1,976 | 12 bytes a holder, so 64 a hold, and growth by quarters |
| the workers that each session watches | 306 | 137 | sorted lists |
| links' queues of received messages, and the queue of events | 286 | under 30 | they shrink after a burst |
| holders beyond three | 221 | 145 | the smaller holder |
| uncovered handoffs | 146 | 103 | [a queue](cache-misses.md) |

Records moved into the dense table too. These runs all held the full rate, on a shared machine:

| build | run | bytes a handle, first and last |
| --- | --- | --- |
| `e9b9af0` | 100 s | 103, 116 |
| `80cbc80` | 90 s | 95, 102 |
| `9ca349a`, which trims the heap | 300 s | 94, 104 |

## Keeping it flat

Each time that the machine stalls, every queue swells, and glibc keeps the pages. We gave half the nodes of a run each cure.

| | private KB of a node, with the cure | without |
| --- | --- | --- |
| `malloc_trim` every 10 s: mean growth across one stall | 384 | 347 |
| **the same, with less spare at the end of each thread's heap**: median after 40 s and 280 s | 6,218, 6,332 | 6,318, 6,704 |

So the trim alone did nothing, as in the first round: it leaves the end of a thread's heap alone. We did not try the lower limits without
it, nor another allocator. A trim takes about 0.2 ms.

**It is not shown to be flat over an hour.** The 300 s run was still gaining 0.55 bytes every 30 s, in a straight line that would pass
128 in under half an hour. To see whether that line bends, we aged 12 nodes with the same 50,000 handles each, 6.5 times the puts for each,
and values that live 10 s and not 65. A node's growth was 4,186 KB at the start, 4,822 after 50 s, 4,917 after 90 s and 4,936 after 150 s.
So it levels off after about nine lifetimes of a value, which is ten minutes at full load, and no leak goes with puts or handoffs. That would end
near 107 bytes. What grows with the number of peers is tested less: a node gains a pooled connection about every 27 s, at 3 KB, up to 8 for each peer.

## Why it still crept

That forecast was wrong. On 60 machines a node [gained 250 KB between minutes 10 and 60](../runs/separate-machines.md#is-the-memory-flat), and bounding the pools had not stopped it.

So we wrapped `malloc` to note each live block and its caller, in a shared file that does not count as private memory. Then 60 nodes ran the full load on 15 machines, a fifth of them with each cure.
After 21 minutes we paused a random machine for 1 s, 15 times. Each figure is the mean of 12 nodes, in KB. The kinds own different shares of the load, so read along a row and not down a column.

| private (and live), at the load's minute | 2 | 10 | 20 | 23, after the pauses | 30 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| as it was, `88537ae` | 6,410 (4,686) | 6,689 (4,831) | 6,754 (4,839) | 7,017 (4,976) | 6,966 (4,973) | 0.150 |
| tables that don't double | 6,583 (4,771) | 6,749 (4,785) | 6,822 (4,811) | 7,070 (4,977) | 7,006 (4,930) | 0.145 |
| **and only blocks up to 128 bytes cached** | 6,130 (4,758) | 6,238 (4,847) | 6,271 (4,846) | 6,543 (4,997) | 6,422 (4,978) | 0.145 |
| the same, with no fast bins | 6,766 (5,262) | 6,769 (5,237) | 6,861 (5,355) | 7,125 (5,468) | 6,969 (5,395) | 0.149 |
| with no caches or fast bins at all | 6,259 (5,026) | 6,319 (5,076) | 6,361 (5,123) | 6,687 (5,184) | 6,542 (5,182) | 0.152 |

**Nothing leaks**: the count of live blocks is level from the third minute. Three things each move one way only, and at random times. The sum over 60 nodes looks like a smooth line.

1. **glibc's per-thread caches** keep seven free blocks of each of 64 sizes. The rare sizes fill slowly, and a cached block stops the free space around it from joining up.
   With the limit, private memory lies about 550 KB nearer to what is live. The pauses' rise had also fallen by 45% after seven minutes, against 19 and 26% without it.
2. **Tombstones, again.** Four tables of copies were still plain hash tables. One that is just over half full gains tombstones very slowly, and doubles minutes or hours after its load has settled.
   They gained 85 KB between minutes 2 and 8, and 4 KB once mended. A table that runs out of room is now rebuilt with a third to spare, which is usually the same size.
3. **Stalls.** The pauses cost every kind 250 to 330 KB. About 75 KB of that was three kinds of queue that never shrank back: sessions' backlogs, the list of sessions to write to, and batches in flight.
   They do now. That came after this run, and was not measured alone. Most of the rest is holes in the heap.

What remains is the heap's high-water mark. glibc puts a block where it fits best, and not at the lowest address, so a page that a peak has touched seldom empties again.
Even the best row gained 33 KB between minutes 10 and 20. That is bounded by the worst peak, but a longer run meets a worse one.
[The hour, with all three cures](../runs/separate-machines.md#is-the-memory-flat), gained 2.3 bytes a handle from minute 10 on, in place of 5.4, and ended at 102 in place of 117. **That is still not flat.**

The caches can be limited only from the environment, so `moorings node` started itself again, in the same process, with `GLIBC_TUNABLES` set (`b2f7bde`), until it [left glibc](#leaving-glibc).
We had thought that every handoff needed those caches. In `relay --native` on 4 nodes, a handoff cost the nodes the same with any setting:

| ns, the median of five runs | as it was | tables, and the limit | tables, and no caches |
| --- | --- | --- | --- |
| one machine of 8 cores | 2,210 | 2,215 | 2,254 |
| another | 2,189 | 2,163 | 2,163 |

Single runs ranged from 2,024 to 2,318. The limit won over no caches only because the nodes without them used about 4% more CPU at full load, where they had no fast bins either.

Wrong guesses: the pools, the arenas, and another allocator. On 16 nodes of one machine, between seconds 120 and 480, a node gained 540 KB as it was, 351 with one arena, 176 with no caches, and **573 with jemalloc**, which
also ended 1.8 MB larger. Stacks gained under 10 KB. We did not try an allocator that prefers low addresses.

## Leaving glibc

That the rest was the allocator's was still a guess. So one build counted the bytes that it had asked for, and chose its allocator at its start. 60 nodes ran the full load
on 15 machines, taking the kinds in turn ([figures](../../bench/results/machines/allocators.json)). Each figure is in KB, for a mean of 8 or 9 nodes over the five minutes before.
The kinds own different shares of the load, so compare rises and not levels.

| private, at minute | 10 | 20 | 30 | 40 | 49 | rise | the part that is not live | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| glibc, as it was | 6,478 | 6,524 | 6,552 | 6,584 | 6,602 | 124 | 105 | 0.141 |
| the same, with each block's caller noted | 6,679 | 6,698 | 6,730 | 6,754 | 6,754 | 75 | 60 | 0.148 |
| glibc: one arena, no caches, blocks from 16 KB mapped | 6,496 | 6,517 | 6,564 | 6,573 | 6,587 | 91 | 57 | 0.147 |
| mimalloc, purging after 10 ms | 9,850 | 9,857 | 9,899 | 9,904 | 9,922 | 72 | −3 | 0.141 |
| jemalloc: no caches, purging at once | 7,347 | 7,382 | 7,388 | 7,396 | 7,396 | 49 | 15 | 0.155 |
| jemalloc: no caches, purging after 1 s | 6,387 | 6,399 | 6,411 | 6,404 | 6,412 | 25 | 8 | 0.142 |
| **the same, with caches up to 128 bytes** | 6,729 | 6,740 | 6,744 | 6,765 | 6,754 | 25 | −21 | 0.143 |

**The guess was right: most of the rise was free space that glibc kept resident.** The number of threads did not change, nor did the stacks. Of the live bytes, from minute 8 on, only a table's reserve
(15 KB), the receipts' queues (4) and the store's lists of free stretches (5) gained more than 3 KB, and most of that by minute 30. jemalloc keeps each size in pages of its own and
fills the oldest first, so a page that a peak has touched does empty again.

Three shorter runs paused a random node every 10 s, for 0.15 s at the median and up to 2 s.

| with pauses, 12 or 15 nodes of each kind | minutes | rise | the part that is not live |
| --- | --- | --- | --- |
| glibc, as it was | 10 to 28 | 46 | 24 |
| glibc: no caches | | 77 | 67 |
| glibc: one arena, blocks from 16 KB mapped | | 27 | 7 |
| the same, with no caches | | 60 | 31 |
| jemalloc: no caches | | 41 | 2 |
| glibc, as it was | 10 to 17 | 42 | not counted |
| jemalloc: no caches; small ones; **and a thread that purges** | | 18; 62; 18 | not counted |

**With pauses, jemalloc's nodes grow too**, and these runs are too short to rank the kinds. Three that were paused for 2 s were still 110 to 190 KB larger at the end. Where it was counted, the gain was live.
We infer that it is our own tables, which shrink only at a quarter or an eighth full, and so keep the room of their worst stall. Shrinking them on a timer was not tried.

The third row of that table would have been a change of two lines. We chose jemalloc (`049de1b`), because its overhead was level in every run that counted it, while nearly the same glibc settings crept in the long one.
It also let us delete the restart, the padding allocator and the trimming, which `a924085` still has. The thread that purges is for a node that falls idle: after 20,000 values were dropped, it had given back 16 MB within 2 s, and took 16 s without.

| `relay --native` on 4 nodes, millions of handoffs a second | glibc | jemalloc, no caches | **small caches** | full caches |
| --- | --- | --- | --- | --- |
| one machine, the median of five | 1.58 | 1.68 | 1.69 | 1.63 |
| another, which doubled its speed midway: first two runs; last two | 1.94; 3.29 | 2.01; 3.77 | 2.10; 3.77 | 2.06; 3.32 |

[The hour with it](../runs/separate-machines.md#is-the-memory-flat) gained 0.7 bytes a handle from minute 10 on, in place of 2.3. It costs about 0.4 MB more in a node at rest. **The figure for each handle counts growth since rest, so it does not see that**; the totals are given beside it. It also adds a C library to the build, which fixes the page size when it is compiled.

Wrong guesses:

- **That jemalloc had been tried and had lost.** That trial had its full caches on, and ended after eight minutes, which is too soon to tell a slope from warming up.
- That one arena and a low threshold for mapping had cured glibc. They looked level for the first quarter of an hour, and we nearly stopped there.
- That mimalloc would be as small. Its overhead was level, but 3 MB larger.

## The table of holds

| option | |
| --- | --- |
| one hash table | 96 bytes a handle |
| many small hash tables | no long pause, but each is as empty as the large one |
| a B-tree | no pause and little waste, but several cache misses a look-up; not built |
| **entries side by side, and an index of positions** | 46 bytes a handle, and one more cache miss |

The index is in 64 parts once it has 4,096 keys. While a table grew to 3 million entries, the longest
pause was 186 to 188 ms of CPU with one hash table, and 12 to 17 ms with this one. That is 120 times a
node's size at full load. We did not find out what the remaining pause is.

The extra miss does not show: see [CPU for each handoff](handoff-cpu.md).
