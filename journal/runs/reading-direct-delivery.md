---
topic: The exchange, and scale
summary: "Four faults that a second reading found, one of them a leak."
---

# A second reading of direct delivery

[Direct delivery](../superseded/direct-delivery.md) was read again for faults in ordinary use, and each suspicion was tried on real nodes on one busy machine. Four were right. All are fixed.

| fault | before | after | the rule now |
| --- | --- | --- | --- |
| **A value was never freed.** A flush makes a copy race its datagram. If the node delivered the copy just before it read that the datagram was taken, the copy held its handles until the next `recv`, which might never come. | 3 values in 192 sends | none in 2,376 | The receiver takes over the holds of a copy that came first, and ignores the copy. |
| **A stateful firewall delayed one-way pairs for good.** It passed the datagrams of workers that talked both ways, so the whole host counted as heard. | p50 150 ms, p99 256 | under 2 ms | Datagrams leave from another port. |
| **A receiver that always had local mail never read its socket,** while its neighbours kept the host heard. | 255 ms, and 13 with `--no-direct` | 12 ms | It reads the socket each millisecond. |
| Threads in `recv` woke each other in a chain. | 4.8 ms of CPU a message with 64 threads, and 1.1 with `--no-direct` | 0.7 ms | They are woken only by a datagram, or when the door's sleeper leaves. |

The simulator could not find the first, since its workers read each delivery at once. It could have failed any test that sends over 256 messages and then waits for an empty cluster.
`tests/api/test_direct_races.py` failed four times in four without the fix.

## What held

- Eight processes relayed sole handles, some fused or beside long bodies, through tickets, containers and published names. Meanwhile nodes and workers were paused, and a fifth node was killed again and again.
  In four runs, 101,000 messages came once and in order, 54,000 of them directly. Every fetch was right, and nothing stayed.
- A sender that exits at once, a name that is taken over, a forked child, two clusters on one machine, an asyncio sender, a node that is stopped just after a send, and either host expelled and back.
- A datagram shows neither its body nor its tag. One that is replayed, to its receiver or to another worker, is ignored.
- A lost datagram cost at most 0.26 s, even after 12 s of idleness.
- We expected datagrams to escape back-pressure. They don't: a sender whose messages were passed over stopped after 31,418, and after 31,419 with `--no-direct`.

## Costs that stay

- A worker has 11 open files, four of them for its door, even with `--no-direct`.
- A message that nobody has flushed or received can be lost with its sender's host for a whole window. Promise 3 allows that, but such a message used to leave at once.
- In one run of the check's `NoHoldInTransit` build, no datagram was counted. So that run says nothing of this path.

## Only read

The race between a worker's write and the shutting of the directory, the use of nonces, groups that are opened without the log, `--advertise`, and the size of a datagram.
C and Fortran, a small MTU, reused ports and clusters of over 64 hosts were not tried.

## Two tests that were changed

Both of those in [Tests that fail now and then](rare-failures.md) assert what they did, on the same scene. The one about bytes sent ahead no longer shows that the first put sends any, only that one in ten does.
