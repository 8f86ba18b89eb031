---
topic: The replicated log
summary: "Writing a save with no leader, no worker and no room."
---

# Salvage

**The problem.** A `save` is made by workers. It lists the names through the log, holds each value, and has a scribe fetch it. So it needs a leader, a lease, and an owner for every group, and it fails on the first lost value.
Those are just what is missing when an operator most wants a save. The only way out used to be `recover`, on the operator's word, and several losses began with that word. Once `recover` refuses what is not safe, and a node freezes with its last copies, there must be another way to get at the bytes.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Let a worker connect to a node with no lease, for reading only, and use `save` as it is. | Holding a value is a message to its owner, and a fetch waits for a view in which the group is up. Each of those rules would need an exception, in the code that decides what is freed. |
| Have the node pull into its store, and the command read from there. | A pull fills one blob, so a value would have to fit. The store may well be full, and making room evicts, which is a change. It also needs an identity at both ends, which a frozen node has given up. |
| Have the node write the files. | Only the client knows what a name's body or a container holds, and a disk that hangs would be the node's. |
| **The command reads runs of bytes on the socket, and the node pulls each into its heap.** | It costs two more copies of each byte, and one run is under way at a time. |

## How it works

- **Two new purposes in the handshake need no identity,** like the log's. One asks for a table. The other starts the ordinary server of pulls, so spilled copies, checksums and encryption are as for any fetch. Only the puller is new, and it has no hedging, stripes or lines.
- **Addresses are gathered from every table that answers,** and so on until no new one turns up. A host that joined in entries that this node lacks is found through any node that has them.
- **A value is asked for by its id alone.** An id has 39 random bits for each membership, and a value never changes, so any copy in a store of this cluster will do. That includes one that was only fetched.
- **The save has a random cluster, and no ancestor.** With the real cluster's id, a run that went on from it would count as a descendant of that cluster's earlier saves. It would remove them, though they may have the very names that the salvage lacks.
  Writing it as version 1, which has no lineage at all, was the first thought. But that has no outline, and would be [in doubt](saves-in-doubt.md) beside any later save.
- **A frozen node writes a second save.** The furthest table of a host that was declared dead is the live cluster's. A program that met the loss has probably started afresh and published the name again, so the precious state would have come out as nameless bytes. Its own table still says what they are.

## What was tried

These are single runs of a quick build, on three cores of a busy machine, with three nodes as processes.

| case | outcome |
| --- | --- |
| One value of 600 MiB, from another host | 1.2 s. An ordinary `save` of it took 0.5 s. |
| The same, with its source killed part of the way | 1.3 s, and every byte right |
| The same, with its source paused, under `--encrypt-values` | 14 s, most of it one wait, and every byte right |
| 3,003 names, a nest 3,000 deep and an object of 20 MiB | 3.5 s, and all right |
| A name that is replaced without pause, in a live cluster | It is listed as left out. |
| Two of three voters killed while a name is replaced without pause, 40 times | 33 gave the last confirmed object, and 7 the one that was under way. None gave an older one, or none. |

It is half as fast as a save of one value, and does not grow with the hosts. Several runs at once would mend that, but a salvage is rare, so it was left simple.

## What it does not do

- It goes by applied entries. One that was committed, but that no survivor had heard was committed, is not in any table. The command says who did not answer.
- It takes no detours. A host that this one can't dial counts as silent.
- The surviving values of an incomplete name are not written, unless they are a frozen node's last copies.
