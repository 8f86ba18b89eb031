---
topic: The exchange, and scale
summary: "Why `ensemble` is slow, a decoder that runs no Python, the owner's lists as tables, and what the scheduler's groups do."
---

# Ordinary Python at full load, and who gets the cores

## The problem

`ensemble` had a p99 of 204 ms, six times that of `counts`, and its nodes counted up to a quarter fewer handoffs than its workers. `counts` itself has no margin,
and in `bound` 200 handoffs a second from each rank add 5.6 ms to a step. The small savings [had been taken](small-savings.md), so this looked for structural ones.

## The gap in the counts was the benchmark's

A sample noted the time and asked the nodes. It then read a thousand files in `/proc`, **asked the nodes again,** and kept the second answer with the first time. [An earlier fix](cpu-of-a-handoff.md#the-gap-in-ensembles-counts) had added the first
question, and left the second. On a full machine the files take seconds, so the first sample came late, and the last came after the load had ended. That is why the gap shrank as runs grew longer, and why the cores of short runs look too few.
The guess was carried handles, which no node counts. They are the 2 or 3% that is left: in a small load the nodes counted 3.3% fewer, and with `carry_limit=0` they counted 14,521 a second against 14,519.

## Why `ensemble` is slow

We found no fault of its own. It wants about three cores more than `counts` on a machine that has none left, and the wait grows steeply there. No lock, collection or look-up of a name shows in its profile.
This is 72 workers on six nodes and four cores, where a handoff cost the workers 118 µs.

| share of the workers' CPU | before | after the first change |
| --- | --- | --- |
| decoding | 25% | 23% |
| sleeping, waking and reading the ring | 16% | 20% |
| encoding | 7% | 8% |
| the rest of `send` | 4% | 4% |

A body takes 3.5 µs for all of that when it is warm. Here no line has over 1% of the time, and each is a miss of the cache and the TLB, at about 0.3 µs. Decoding checks three classes and makes a dozen objects.

## What was built

**A decoder that runs no Python.** A body with any class got copies of its handles, in case the class's own code dropped them and then failed. That was two more requests to the node for each message.
Now the object gets the handles themselves, and copies are made just before the program's code is first given a part of the body. For a plain dataclass or named tuple that is never.
A named tuple is made by `tuple.__new__`, a NumPy number as NumPy's own macros make it, and a class is first looked for in its module's dictionary. No message is scanned for classes any more.

We had expected decoding to halve. It fell by a tenth, since the code that went was shared by all workers, and so was in some cache. The look-ups that stay are in each worker's own memory.

**The owner's lists are hash tables.** A value has 100 holders, in a sorted list of 20 cache lines. Each change read them all, and moved half. `route_message`, into which that is inlined, was the loops' dearest function, at 0.46 cores.
A change now touches one or two lines. The table is at most four fifths full, which costs about 3 bytes a handle. `hashbrown` would have cost about 18.

**At full load neither showed a gain.** These are runs of `ensemble` in the order given, on 32 AMD cores, without LTO and without the memory gate. Each held 200,000 a second, with no error.
The first two had only the decoder, lasted 9 s under a profiler, and had another machine. The rest had both changes, 10.5 s, and 30 exchanges a second.

| | p50, ms | p99 | over three relays: p99 | the nodes' count, thousands a second |
| --- | --- | --- | --- | --- |
| before; the machine's first run, whose cores waited 41 s for their host | 96 | 242 | 419 | 154 |
| the decoder | 53 | 125 | 214 | 190 |
| both, and the mended count; that machine's first `ensemble` | 34 | 116 | 161 | 196 |
| before | 30 | 61 | 127 | 195 |
| both | 24 | 58 | 80 | 195 |
| before | 23 | 65 | 137 | 182 |

The first pair flatters the decoder, since a virtual machine's first run pays for fresh memory. Among the rest the runs differ more than the builds. Nor is the fall from 204 ms due to these changes: the build before them had 61 and 65.
So a short run's p99 says more of its machine than of its build. Both changes are kept for the work that they plainly remove, and the table's gain by itself has not been measured.

## Who gets the cores

Linux schedules each terminal session as a group. The nodes of a `LocalCluster` are one session, and the benchmark's workers another, so **the nodes have half of every core between them,** whatever a thread's own share would be.
An [earlier trial](exchange-latency.md#the-scheduler) changed that on a machine with a third of its cores idle, and saw nothing. These are variants in turns of 1.5 s within one run of `counts`, on 32 AMD cores with Linux 6.18, and 288 exchanges in each row.

| | p50, ms | p90 | the loops' cores | their runs, thousands a second | µs waited before each | idle cores | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 18.5 | 33 | 12.0 | 93 | 435 | 2.4 | 0.3 |
| the nodes' group at nice −5 | 50.3 | 95 | 16.1 | 138 | 145 | 0.9 | 0.5 |
| at nice 4 | 41.2 | 83 | 9.7 | 68 | 680 | 4.4 | 0.4 |
| only the loops at nice 5, within that group | 20.6 | 40 | 11.2 | 83 | 514 | 3.2 | 0.2 |
| loops that preempt nobody, with turns of 3 ms | 20.1 | 320 | 10.7 | 75 | 555 | 2.5 | 2.7 |
| each loop bound to one core | 16.9 | 425 | 11.9 | 126 | 282 | 1.2 | 2.7 |
| each host's loop and workers bound to four | 16.7 | 36 | 12.0 | 111 | 341 | 1.9 | 0.4 |

The two long tails came with stolen time, and say nothing of their variants. In `ensemble` the medians were 57 ms as it is, 155 at nice −5, 60 at nice 4, and 50 with loops that preempt nobody.

**The wrong guess was that the loops need more than their share.** A loop that gets a core at once finds less to do in each turn, so the loops take four cores more, and the workers starve. The even split is near the best, by accident.
So the figure of `counts` on one machine depends on a setting that no real host has, and a machine without these groups may give another. Binding gains a tenth, but only where sixty hosts share a machine. None of this is kept.

## Packets

At full load the machine sends 187,000 TCP segments with data a second, and 61,000 bare acknowledgements, of which a timer sends only 2,000. The rest are sent by a read that finds a second short segment unanswered, and we know of no option that stops that.
About 14,000 of the segments are a window's bookkeeping.

So a peer whose turn was less than 32 ms away had it early, if a packet was leaving for it anyway. That is the commit "Let bookkeeping that is nearly due share a packet with mail", and the next one removes it.

| in turns within one run of `counts`, 432 exchanges each | p50, ms | p99 | the loops' cores | segments with data, thousands a second |
| --- | --- | --- | --- | --- |
| as it is | 16.8 | 63 | 11.78 | 187 |
| sharing | 16.1 | 59 | 11.67 | 178 |

We had expected 0.35 cores, and a small load had shown 4% of the loops. A tenth of a core does not pay for a window that can be an eighth longer than the protocol promises.

## Bound ranks: missed

Each row is one run of `bound --duration 2.5` on 32 cores, in ms for each step.

| the loop has | lost with the store | what handoffs add | the node's CPU that they add | the exchange's p99 |
| --- | --- | --- | --- | --- |
| **short turns, as it is** | 13.3 | 4.0 | 10.6 | 10.9 |
| turns of 3 ms | 13.9 | 4.7 | 10.5 | 11.9 |
| those, and preempts nobody | 23.0 | 1.0 | 7.9 | 20.0 |
| a group at nice 15 | 16.5 | 5.9 | 8.0 | 15.1 |

The barrier makes every rank wait for whichever was interrupted, so a step loses about one run of a loop in each of its 50 slices. A host's 80 handoffs out and 80 in cost its node 130 µs a pair, and on four cores three fifths of that was in the kernel.
Only a loop that lets a slice or two go by meets the target, and that costs the exchange three times what it saves. It could pay if puts and fetches never needed the loop.

## Not built

- **Datagrams between nodes.** They would remove the bare acknowledgements and the cold sockets. [A skeleton](cold-handoffs.md) and a prototype put the gain at 0.6 to 1 core, and the prototype's p99 did not move. They need their own retransmission, a way back to TCP, and new faults in every test of the network.
- **`io_uring`.** Docker's default filter forbids it, so it would be a second path. It saves the entry into the kernel, and the time is in what the kernel then does.
- **Listing nodes in place of workers** would remove about four fifths of the changes to lists, by our estimate. But the owner could then no longer name a holder on a silent host.
- **A class's version tag** would replace some 50 look-ups in a message, and save `ensemble` perhaps one core. It is outside Python's stable interface, on which the one wheel rests.
