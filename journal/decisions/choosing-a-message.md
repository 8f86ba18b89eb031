---
topic: Languages and tools
summary: "Back-pressure when messages are passed over, when a dead sender has nothing more to say, and taking over a name."
---

# Choosing a message, news of a death, and taking over a name

A new user's ensemble polled exit codes to learn of a death, and a restarted member waited 32 s for its name. It needed
`recv(sender=, tag=)`, `watch` and `connect(replace=True)`. All figures are from one 32-core machine that was busy, with a load of 20 to 60.

## Passing over messages ends back-pressure

A worker has one mailbox, and all its senders are throttled when 16 MiB waits there. To reach one message, a `recv` must get past the rest.

| option | what happens |
| --- | --- |
| Leave the others in the mailbox, and let the node choose. | A flood fills it, and the awaited sender is throttled with everyone else. Not built. |
| The same, but a message that matches a waiting `recv` passes the throttle. | A sender that says "progress" and then "done" is stuck at "progress", because of someone else's flood. Not built. |
| Set the others aside in the worker, as MPI does. | Nothing is ever throttled. During one wait of 4 s, a flood of 2 KB messages took 1,337 MB, and one of empty messages 1,010 MB. Both stopped only because they had sent everything. |
| **Set them aside, and throttle each sender by its own share.** | 46 MB and 264 MB, with the floods held up. |

The third was measured by switching off one line of the fourth, so it has no commit. That also fails all four of the flood tests.

The 264 MB is more than the allowance of 32 MiB suggests. An empty message is some 15 bytes in the mailbox and about 350 aside, and all that is
on its way when the sender is deferred still arrives. We first counted a message as 16 bytes more than its body, and now count 64.

A `recv` that names a sender lifts that sender's limit, or it could wait for ever behind that sender's other tags. One by tag alone can't, since then
any flood would be unlimited. So it can wait in vain, as in MPI, but only for a sender's own messages. We thought of
letting the allowance grow for as long as a `recv` waits, but that only makes the leak slow.

**Long bodies lie in the store,** so five senders within their allowances filled a store of 64 MiB, and the awaited message had no room.
Past half of the mailbox's share of the store, a body that is set aside is therefore copied into the worker's own memory. Without that, both flood tests with bodies of 1 MB time out.

Each message aside is indexed by sender, by tag and by both. Taking one by its tag costs 0.9 µs among 1,000, and 1.3 µs among 200,000.

## When has a dead sender nothing more to say?

News of a death comes on the ring of notices, so that unread messages don't delay it. It therefore overtakes the sender's last messages, which may
be in the node's backlog, or held back for their carried bytes. So only `watch` uses it. A `recv` asks for a mark in the mailbox itself, which the protocol
emits after the last parcel. Marks for every peer, unasked, would be simpler, but would pile up in a worker that only sends.

Two holes showed when reading the old code. A node that joined after a death, or had forgotten it, took that worker to be alive. A `send` finds out by bouncing, but a
watch would have waited for ever. Now a node asks, once for each new pair of workers. And the commonest use of `recv(sender="member-3")` is for a member that has sent its
result and exited, when the registry no longer has the name. So a worker puts its name in its first message to each receiver, and again after a flush.

The audit found a wrong answer in the first version. A node that was behind said of a worker on a new host that no node had had it, as it does to a `send` that times out. We took
that for a death, and remembered it, so `recv` and `watch` called a live worker gone. Now only the worker's own node, or a view that expels that node, can say so.

Matching on that name alone would need no registry. But a replaced worker's stale messages would then pass for its successor's. So a name means its present holder, and its last only while it has none.

## Taking over a name

The swap in the registry is easy. The work is in the senders, which remember a name until its holder goes.

| option | cost |
| --- | --- |
| Remember a name for under a second. | 60 nodes reading up to 1,000 names, every second, and sends that stop when the registry does. |
| Announce the new holder. | Two take-overs on different nodes can be heard in either order, so records would need versions, which a deletion resets. |
| **Announce only that there was a claim, and read again.** | One message to each node for each named `connect`, as for each death. |

The announcement also says who lost the name, which is final in any order. Ordinary claims are announced too. Otherwise a node that died between a swap and its announcement would leave
senders with the old holder, even after a third worker had taken the name. A host that can't hear the new holder's keeps sending to the old one until it can.

## What plain messages pay

Instructions for one `send` and one `recv` from Python, by callgrind, in three alternating runs. They are the difference between a long run and a short one. "Waiting" is a ping-pong, in which every `recv` sleeps.

| | before, at 9fdc5f9 | as first built | now |
| --- | --- | --- | --- |
| an integer | 4,850, 4,848, 4,850 | 5,129 | 4,758, 4,767, 4,770 |
| a tuple with a handle | 8,276, 8,271, 8,274 | 8,545 | 7,987, 8,047, 8,051 |
| waiting | 7,146, 7,143, 7,147 | | 7,025, 7,025, 7,026 |
| both nodes, a tuple with a handle | 8,716, 8,726, 8,745 | | 8,770, 8,770, 8,736 |
| both nodes, a round trip with waiting | 28,635, 28,728, 28,738 | | 30,023, 30,278, 30,019 |

We expected a few dozen more instructions and got 300, spread over a dozen functions, mostly in moving larger results about. Nearly all came back by compiling the worker's
two crates as one unit each, which the old code would have gained from too. The rest came from two allocations and a reading of the clock.

The nodes do the same for each message, and 5% more for a round trip in which each turn has one message. Other changes to the node's turn lie between the two commits. The files of mail, sessions and rings
account for none of it: 538 instructions before, and 536 now. The nodes' CPU time varied twofold from run to run, and showed nothing.
