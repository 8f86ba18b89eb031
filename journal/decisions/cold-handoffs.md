---
topic: The exchange, and scale
summary: "The CPU of a handoff at full load, its roofline, and why 21 cores needs another protocol."
---

# A handoff at full load: what is left to cut

## The problem

`counts` on 60 nodes takes 30 cores of 32, and the p99 of its 1 MB exchange is about 30 ms. The targets are 21 cores, and a third of that p99.
**Both are missed.** This page has what was gained, and why local changes can't gain the rest.

## The roofline

A skeleton in C, with Python workers, has only rings, sockets and wake-ups. It ran 250 workers on 30 nodes, which gives each worker and each link the full load's rate, on 8 cores of a Xeon.

| µs for a handoff | workers | nodes | all |
| --- | --- | --- | --- |
| today's three hops, with TCP between nodes | 10.0, 10.7 | 11.1, 12.1 | 21.1, 22.9 |
| three hops, with datagrams | 10.0, 10.5 | 8.5, 8.8 | 18.5, 19.2 |
| through only one node | 13.4 | 4.8 | 18.2 |
| one datagram, straight to the receiver | 13.0 | none | 13.0 |
| **Moorings,** on 16 nodes, with the load's puts and fetches | 45 | 48 | 93 |

Of our workers' 45, the interpreter has 25, for the benchmark's own Python. The extension has 9, the kernel 7 and the C library 3.
The loops have 40: 26 in our code and its libraries, 6 in sending, 2 in reading, 3 in `epoll` and 2 in waking. No function of ours has over 1.5.
The same code takes under 4 µs when it is warm. The machine has no counters of cache misses, so that they are the cause is an inference.

At full load a handoff makes 1.3 TCP segments and 1.9 context switches, with the load's transfers. The loops run about 0.7 times for each, and the workers 0.9.

## Each change by itself

Builds ran **at the same time,** as in [the workers' CPU](workers-cpu.md), each on 8 nodes with 66 workers. Two copies of one build differed by 1 µs of 83. Each figure is one set.

| change | µs saved, of about 93 | at full load, switched within a run |
| --- | --- | --- |
| A link's records are sealed as a channel's are, and not by rustls. No allocation, and bytes are opened where they were read. | 3.1, 1.9 in the loops | not switched |
| The loop wakes workers itself while it has time. | 1.3, 1.4 in the other threads, less what the loop takes on | 0.3 cores, and 1.3, 0.2 and 1.1 ms of the median |
| A turn that only carries mail asks no other part for work, or for its next timer. | With the last: 1.9, 2.1 in the loops | 0.1 to 0.2 cores |

The last column is from three runs of 68 s on a 32-core AMD machine that ran nothing else. Every 1.5 s another variant was switched on, in random order.
The commit is "Switch variants of a handoff during one run, for trials", and the next one removes it. It lacks the switch for questions, whose code had gone by then.

| the direct exchange's median, ms | | | | the nodes' cores |
| --- | --- | --- | --- | --- |
| before, in runs of its own | 19.5 | 14.4 | 14.9 | 14.0, 14.4, 14.3 |
| **all changes** | 14.9 | 13.6 | 12.5 | 13.4, 13.8, 13.7 |
| but questions dial anew | 14.9 | 12.9 | 12.8 | 13.5, 13.9, 13.8 |
| but every turn has upkeep | 15.0 | 12.5 | 12.7 | 13.6, 14.0, 13.8 |
| but four sleepers go to a thread, as before | 16.2 | 13.8 | 13.6 | 13.7, 14.1, 14.0 |
| and workers never spin | 14.3 | 12.0 | 12.5 | 13.5, 13.9, 13.6 |
| and a turn writes all its links, not three | 15.4 | 12.9 | 13.2 | 13.5, 13.9, 13.7 |
| and all threads but the loop have turns of 100 µs | 16.4 | 12.8 | 13.0 | 13.4, 13.8, 13.6 |
| and the loop too | 15.8 | 15.1 | 14.1 | 13.5, 13.8, 13.6 |
| and the loop has ordinary turns | 15.4 | 12.4 | 12.6 | 13.3, 13.8, 13.6 |

**What is saved is partly spent again.** A loop that waits less for a core finds fewer messages in each turn. So 5% less work took about 1.5% off the machine's cores.

## Tried, and not kept

| | result |
| --- | --- |
| Questions reuse their connections ("Keep a question's connection for the next", removed in "Dial each question anew again") | A tenth of a core. Handshakes had 3 µs of a handoff in the scaled profile, and we had guessed at two cores. We had thought that every `why` calls every host, but it starts with only the value's keepers. |
| Fat LTO, with one unit of code for each crate ("Optimise each release binary as one unit", removed in "Go back to thin LTO") | **4.1 µs, both times:** 2.7 in the loops and 1.2 in the workers. But `make build` takes 228 s in place of about 105, and the tests make three such builds. It is worth having where that time can be spared. |
| One unit for each crate, with thin LTO | -0.4, 0.6: nothing. |
| Huge pages for the node's heap | 25.4 µs in the loops, against 25.0 and 25.3. |
| Huge pages for the node's code | 37.0 against 37.7, which is noise. We had expected the TLB to be much of the cost, in a virtual machine. |
| The last five rows above | No gain that all three runs show. Never spinning is the nearest, and spinning is there for the idle exchange. |

## Against f7ed91f

Three runs in turn on the AMD machine, by one benchmark: 10 s on 60 nodes, and 8 s on 4. So each p99 is of only 400 or 320 exchanges. Each load was set up while the one before waited for its memory.
**The new build had fat LTO, which was not kept,** and also has the other work of that time on puts and transfers. Every run passed the gate, with no error.

| `counts` | p50, ms | p99, ms | the nodes' cores | the workers' |
| --- | --- | --- | --- | --- |
| 60 nodes, f7ed91f | 13.0, 10.9, 11.6 | 30.8, 26.0, 26.5 | 14.7, 14.7, 14.8 | 14.3, 14.4, 14.8 |
| **60 nodes** | 12.8, 11.3, 12.3 | 27.9, 20.0, 22.2 | 13.4, 14.0, 13.9 | 14.9, 15.4, 15.8 |
| 4 nodes, f7ed91f | 5.7, 4.2, 4.1 | 12.4, 6.5, 7.2 | 6.8, 6.7, 6.7 | 15.6, 15.0, 15.0 |
| **4 nodes** | 5.6, 5.0, 5.0 | 9.1, 8.0, 8.7 | 6.5, 6.5, 6.5 | 16.2, 16.1, 16.2 |

By the medians the p99 is 0.84 of f7ed91f's on 60 nodes, and **1.2 times on 4.** The workers still take a core more than they did, which cancels what the nodes have saved.

With a host paused for 3 s, the others' worst wait was 41 ms on 60 nodes and 159 ms on 4, in one run each. On 4, only 188,000 handoffs a second arrived in those 5 s.
A longer pause and a kill were not run.

`moorings bench handoffs` passed 392,000, 408,000 and 405,000 a second through one node, in runs of 2 s. The target is 500,000. That node took 6.6 µs for each, over all its threads.
On the crowded Xeon this page's three changes took it from 143,000 to 169,000, in one run each.

## Not built

- **Datagrams between nodes** would save 3 µs by the skeleton, which is 3%. They need a second port's worth of firewall rules, their own retransmission, and a way back to TCP.
- **Fewer bare TCP acknowledgements.** Reads spend 1.2 µs on them. Linux sends one after every second short segment that it has not answered.
- **Through only one node** saves no more in the skeleton than datagrams do.
- **Direct delivery** is the only design that could reach 21 cores. It would take most of the loops' 13 away, and add a few to the workers, who have 15 already.
  It is a new protocol: keys, order, retransmission and back-pressure for each pair of workers, and a message that outlives its sender. It was run only as the skeleton.

## A series that says nothing

Later runs on 4 nodes gave a p99 of 19, 16 and 16 ms, with no older build beside them. So 00942ff7 was timed in turn with f7ed91f, for 20 s each. The machine's host starved it: its cores waited
138 to 1,338 s in a run. Neither build held the rate. The p99 was 694, 14,232 and 588 ms for f7ed91f, and 2,047, 11,361 and 138 ms for the other.
[A series on another machine](../runs/earlier-figures.md) then had the two level.
