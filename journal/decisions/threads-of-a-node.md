---
topic: The exchange, and scale
summary: "An idle host takes 13 process ids in place of 20, and what stops 1,024 and 2,000 nodes on one machine now."
---

# The threads of a node

2,000 nodes on one machine ran out of its 32,768 process ids. That leaves 16 for a host, and the benchmark's worker takes two.
The ids now suffice. **The rest of the target is missed:** 2,000 nodes did not finish starting, and 1,024 did not get through the row `failure`.

## The count

Of an idle node with four cores or more. Only `transport-rest` went by the cores.

| thread | before | now | why |
| --- | --- | --- | --- |
| the loop, `control`, `listener`, `reclaimer`, `transport` | 5 | 5 | A node must have them when its user has used up the limit ([bug 8](../bugs/008-no-threads.md)). |
| signals, standard input, `stdout`, `log`, the allocator's | 5 | 5 | |
| `transport-log`, which looks up names | 1 | 1 | A host that joins later may have a name. |
| `transport-rest` | 4 | 1 | `transport-help` takes over a crowd of 16 handshakes, and detours that carry much. |
| its thread for the disk | 1 | 0 | Only a node with a spill directory starts it. |
| `transport-long` | 1 | 0 | The first long transfer starts it. |
| `waker` | 1 | 0 | The first batch that the loop hands over starts it. |
| the janitor, and its allocator's | 2 | 1 | It frees nothing from its heap. |
| all | 20 | 13 | |

**The rule:** a thread that only adds speed starts when it is first wanted, and if it can't, one that runs already does its work. A `Crew` has a stand-in for that, and the loop stands in for the wakers.
No put or fetch has a new hop, so we did not time them. A node's first long transfer pays for the start of a thread.

One thread could wait for both signals and standard input. But a read of an input that others share can block after `poll`, and would then hold up the signals. We left that.

## A design that lost

At first every forwarded connection went to a helper ("Start the threads that only add speed when they are first wanted"). But most are probes, and every member forwards those once some host is silent.
2,000 overloaded nodes used up the ids again, and 1,024 gained 1,200 threads in the failure. With that design a test of detours also failed once on full cores, with 3.9 s for a limit of 3.
Eight runs of it in turn with the old build showed no difference (longest waits of 1.3 to 1.8 s, and 1.5 to 1.7), so the cause is not proven.

A detour now moves only once a read has filled its buffer ("Give a detour a thread of its own only once it carries much"). Its sockets stay with the first thread's poller, and its rate was not timed.
Crowds of handshakes still start helpers: 2,000 collapsing nodes went from 26,600 ids to 28,200 in 20 s.

## What the large runs showed

One run each on 32 virtual cores, mostly with `perf` sampling. Only the first three had LTO. *Withheld* is the time for which the machine's host kept its cores waiting. No older build ran beside them.

| nodes, row | build | withheld, s | result |
| --- | --- | --- | --- |
| 1,024, `idle` | first design | 296 with the next | It ended within 24 s, 8 of them at rest, with 13,900 ids in use. Its figures were lost. |
| 1,024, `failure`, with 32 streams | first design | | All cores were full from the start of the load, and it had not ended after 135 s. |
| 2,000, `idle` | first design | 1 | Out of ids, with all cores full for 200 s. |
| 2,000, `idle` | fewer views | 30 | 26,600 ids. 1,239 had joined when it was ended after 44 s, and 140,000 links had stalled. |
| 2,000, `idle` | and 128 at once | 52 | 1,640 had joined after 41 s, at a falling rate. 503 links had stalled, and 7 cores were idle. |
| 1,024, `failure`, with 32 streams | the same | 575 | The last joined after 23 s. It collapsed as the load began, and was ended after 70 s. |
| 1,024, `failure`, with no stream | the same | 562 | The last joined after 10 s. It collapsed too, and was ended after 80 s. |

**The leader starves.** Its one thread has the share of any other. In the last run it had 15 to 20% of a core while the load began, and 3% once all cores were full, when it was waiting to run for 97% of the time.
Followers then miss it for a second, all members look silent, and the redials keep the cores full. That is [the old overload](overload.md), and of the kind of [bug 155](../bugs/155-sixty-nodes-on-four-cores-congest.md).

**The calm load already leaves few cores idle.** Among 1,024 it took 19 to 24, with the workers and about 7 withheld ones. The nodes alone took 4.3 among 512 in [an earlier run](many-hosts.md). So there is no room for a failure. The profile is flat: half is in the nodes' loops, and no function of ours has 2%.
An earlier build lost a tenth of 1,024 with a worst wait of 0.18 s. [A comparison with 8aeee3aa](../runs/has-a-node-become-dearer.md) found a node no dearer, and both builds collapsing alike on too few cores. But the leader now has one thread where it had two, and the row's streams add work on every host.

**A start grows with the cube of the hosts.** Each member copies and checks the whole view, twice, for every view. `Table::install`, `View::is_sound` and the copying lead the profile of 2,000.

## What else changed

| change | what it gains by itself |
| --- | --- |
| `LocalCluster` has at most 128 nodes waiting to join. The rest had followed every view, and the leader had spent its time copying bytes for them. | The fourth and fifth rows above. |
| Beyond 256 members, a view takes one join for each 16 members, and rests for as much longer. | Not timed apart. By arithmetic, under a third of the work for 2,000, if enough are waiting. |
| A node no longer looks for itself among the members after each entry of the log, nor for other racks when it has none. Whether all hosts span racks takes one pass, and not one for each. | Not timed. They were found by reading. |

## Wrong guesses

- That the streams caused the collapse. It came without them too.
- That learned backups made a view for each host. 80 hosts made two in all.
- That the threads were all that kept 2,000 nodes out. They had only hidden the rest.

## What to try next

- Apply a view in time that goes by its difference, and share one table between the loop and the log's thread.
- `status` works out who is irreplaceable in time that grows with the square of the hosts. The row `failure` now gives it 60 s in place of 5 among over 100 hosts, since it is not what the row times.
- Check that a leader which has a core of its own, as it has on separate machines, prevents the collapse.
