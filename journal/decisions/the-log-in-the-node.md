---
topic: The replicated log
summary: "Its thread and connections, refusals at a join, and sleeping for a lease."
---

# Running the log in the real node

`Control` decides everything about the log, and does no I/O. This page is about what stands round it: a thread, connections, commands, and how a worker waits.

## Its own thread, and its own connections

**Problem.** An election starts after 1 to 2 s without a heartbeat. The node's loop can be busy for longer than that, and a link can have many megabytes of messages in front of a vote.
A link also needs both ends to be members, and a joiner or an arbiter is none.

| option | outcome |
| --- | --- |
| Packets on the links | Not built, for those three reasons. |
| A second port | Not built. Every firewall rule and `--advertise` would need two. |
| The channel that pulls use | It reads and writes in turn, and a write gives up after 5 s. The log needs both ways at once, so only its seals are reused. |
| A fourth kind of connection on the one port, on a runtime of one thread | Chosen. New callers are still accepted on the threads of long pulls. |

Packets are lossy on purpose. Each queue holds 32 MiB or 8,192 packets, and drops the rest, since every sender asks again anyway.

## After a cut

**Problem.** TCP doubles its wait at each try, so an old connection stays quiet long after a cut has healed. The lease has only 30 s.

Two nodes were cut from their arbiter for 14 s by a rule that drops packets. These are the times from the healing to a read of the log:

| | three runs |
| --- | --- |
| TCP left to itself | None had succeeded when it gave up at 20 s |
| `TCP_USER_TIMEOUT` of 2 s, a dial given up after 1.5 s, and at most 320 ms between dials | 0.25, 0.61 and 0.64 s |

We had guessed 11 s for the first, from the doubling, and did not find out why it is longer. Pings of our own were not tried: the kernel acknowledges for a process that is
only paused or busy, so its timer tells a cut from those, and a ping would not.

## A wrong secret at a join address

Neither end can tell whose secret is the wrong one. If any refusal ended a node, one mistaken seed would end all the sound ones that start beside it. If none did,
a launcher would wait two minutes for a node that can never join. So a node exits only if it has never had a cluster, and most of its other `--join` addresses refuse it. Otherwise it warns and goes on.

**A wrong guess.** The first test of another wire version had a proxy alter the version in the TLS hello. The node called that garbage, and waited. The refusal is encrypted under keys that
cover the hello, so it could not be read. The test now has a real TLS end of another version.

## A panic

Any panic used to abort the node, since the cluster survives a dead node. But every node applies the same entries, and each leader in turn would run the same sequencer.
One bug there would end every store at once. So a panic on the log's thread, in an entry or anywhere else, ends only that thread. The node keeps its memory, says why in `status`, and lets its lease run out.
An arbiter has nothing to keep, and exits. The flaw `PanicOnNames` shows the first case on real nodes. A panic elsewhere on that thread has no test.

## Waiting for a lease

A call without a lease looked again every 5 ms, which is 200 wake-ups a second for each waiting thread. When a whole cluster had lost its leases, those polls took the processors
that the nodes needed to get them back. Now the call sleeps on the session's futex. The node wakes it only when it renews a lease that had lapsed, or excuses a pause.
Waking at every renewal would be simpler, but would wake each idle `aio` worker twice a second.

The error names the missing voters. A worker can't ask a node that may be paused, so the node sends a notice whenever that text changes.

## `expel`

Launchers give `expel --dead` through their arbiter, which has no `Host`. So the command's own thread sends the order, on a node too, ten times a second for as long as the command waits.
There is then no order to withdraw, and the leader ignores one that is old (bug 6). With no leader for 2 s, it tries one whole recovery, which is how one of two hosts goes on.

An expelled host used to count any node at a member's address as reaching that member. Two stores may now share an address, so a seek names the store, and only that answers.

## A drain with nowhere to go (bug 911)

The drain waited until the firewall was opened. It now fails, and is undone, once fewer hosts than `--copies` have been within reach for 45 s. That is longer than a silent host
stays a member, so a host that is merely dead gives the older and plainer refusal. The error has each host's symptom, and why the last dial of it failed.

## What failed on the way

Every test with hosts in namespaces failed under `pytest -n`, and passed alone. It looked like a race under load, and twelve reruns side by side found nothing. The arbiter's socket had a path of over 108 bytes there.
