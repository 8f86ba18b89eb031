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
