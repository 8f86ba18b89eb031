---
topic: Moving and keeping bytes
summary: "A small regression, reading ahead, and a search for slow turns."
---

# A handoff's cache misses

The native relay did 0.9 to 2.0 million handoffs a second, where the baseline had done 2.1 to 2.4 on another machine.
The target is 2 million. This page follows [CPU for each handoff](handoff-cpu.md), and overturns two of its verdicts.

The machine was a shared 32-core Xeon with no hardware counters, and one build's figure moved by a factor of two within a minute.
So the builds of each row below ran *at the same time*, on 4 nodes each with the full run's 49,152 chains. Compare only within a row.

## Had it become slower?

Yes, by about a tenth, and the ids were at most half of that.

| µs of node CPU a handoff | baseline | `40b5c4b` | the same, with ids that count from 1 |
| --- | --- | --- | --- |
| | 4.60 | 5.01 | |
| | 3.20 | 3.53 | |
| | 5.24 | 5.05 | |
| | | 4.40 | 4.40 |
| | 3.83 | 3.94 | 3.73 |

Two full-size pairs, one run after the other, showed 24% and 20%. We had blamed the ids because the bookkeeping's bytes had
doubled. But `perf` gave 17% to finding a hold and 9% to other hash tables, and a few percent to all encoding. Another 2% went on
asking, for each add, whether the value is a container, which is newer than the baseline. We did not test that apart.

## What we changed

In this load a node holds nearly every value at once, in tables several times the size of its own cache.

| commit | change |
| --- | --- |
| `e9b9af0` | Uncovered handoffs lie in a queue. One that waits for a silent owner moves aside into a tree, which was what had ruled a queue out. |
| | The changed values are a list and a flag in the hold, in place of a hash set that was built again each window. |
| | A run of 32 requests, frames or changes first just *reads* its entries. The misses then overlap, with no `unsafe` and no prefetch instruction. |
| `ece0c46` | A hold is 64 bytes, not 80. Ids in a batch go as differences: 14 bytes of bookkeeping a handoff at full load, not 26. |
| `80cbc80` | A message with one handle and a body of under 40 bytes needs no allocation. The protocol is compiled as one unit. |

| µs of node CPU a handoff | `40b5c4b` | `e9b9af0` | `ece0c46` | `80cbc80` |
| --- | --- | --- | --- | --- |
| (the baseline took 4.60) | 5.01 | 3.63 | 3.90 | |
| | | 2.40 | 2.48 | |
| | | 3.12 | 3.22 | |
| | | | 2.29 | 2.00 |
| | | 3.56 | | 3.11 |

- **The smaller hold was slower**, by 3 to 7%, although we had expected it to gain. It stays for [the memory](bookkeeping-memory.md).
- **Allocations mattered more than the 5% that we had reckoned**: 12% of the profile by then. We think that a run of 32 messages
  overflows the allocator's quick lists, which hold 7. Inline storage removed them without the lifetimes that we had feared.
- [Trimming the heap](bookkeeping-memory.md#keeping-it-flat) came after these, and raises the relay's page faults from 1,200 to 7,300 a
  second of CPU. Two rows gave −4% and +10%.

At full size, in turn and with other work on the machine, the last build (`9ca349a`) did 2.78, 2.47 and 2.09 million
a second, and the baseline 2.54 and 1.65 between them. With all 32 cores taken, it did 1.4 to 2.1.

## What is left

On the Intel machine the relay does 1.8 to 3.0 million a second from one run to the next, and [so did an earlier commit](exchange-latency.md#was-it-the-machine-or-a-regression). Each node's thread is then 92 to 95% busy, and about a quarter of that
is still in finding table entries. We tried three settings, with the builds running at the same time on 3 nodes each, on a crowded machine:

| µs of node CPU a handoff | as it is | changed | why it was not kept |
| --- | --- | --- | --- |
| huge pages for the heap | 6.91, 4.56, 3.73, 3.07, 3.29 | 7.35, 4.34, 3.53, 2.85, 3.12 | About 5%. A node's heap at full load is 5 MB, and would grow in steps of 2. |
| larger allocator caches, and slower decay | the same | 8.60, 4.30, 3.73, 3.00, 3.07 | Less, and it would undo what [keeps the memory flat](bookkeeping-memory.md#leaving-glibc). |
| the whole program optimised as one unit | 5.44, 5.68, 3.12, 3.86, 3.01, 3.38 | 4.91, 4.57, 3.12, 3.68, 3.00, 3.49 | Level in the three quickest rounds, and the build took 3 minutes. |

None would make 2 million sure on that machine. That would take a second thread in each node, and with it locks around the protocol.

## At full load it matters little

There a node spends about 40 µs for each handoff, and 55% of its time is the kernel's work for its loop, mostly waking and being woken.
No function of ours takes over 2.4%. We could not show a change in the node's CPU, nor did we time the Python relay or `steps` again.

## Does anything hold the loop?

A temporary build logged each turn that took over 1 ms of its thread's CPU, and in which part, through 100 s and 300 s at full load.

| slow turns | cause | what we did |
| --- | --- | --- |
| 1 to 2 ms on every node at each `status` | It counted the handles in all 25,000 holds. | They are counted as they come and go. 311 such turns in 100 s became 13 in 300 s, with samples a third as often. |
| 4 to 8 ms in the short parts that wake another thread, on several nodes at the same instant | Apparently the virtual machine was paused. | Nothing. |
| 1 to 3 ms with many links ready | Catching up after being kept off a core. | Nothing. |
| about 1 ms for a new view | It scans the holds. | Left. It was seen only while the machine was swamped. |
| up to 61 ms after the run | All workers drop everything at once. | Left. A turn takes all that is in every ring. |

We had suspected tables that grow at once, and the registry's round. Neither showed. In the quieter spells, all 60 nodes
together had 2 to 20 slow turns in 10 s. So we found no cause in the node for the tenths of a run with a p99 of 25 ms.

One exchange in these runs took 2.06 s. No fetch took over 114 ms and no worker was over 192 ms late with its sends, but the load's
puts ended up to 3.5 s after their planned starts. That is a worker that has fallen behind its plan, and it supports the guess about
[the wait of 32 s](../runs/bugs.md#not-found-a-wait-of-32-s).
