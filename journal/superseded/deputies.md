---
topic: The exchange, and scale
summary: "A third host keeps the mail that is slow to arrive, and forwards it if its sender's host is lost."
---

# Deputies: mail that outlives its sender's host

**Superseded** by [safe mail](../decisions/safe-mail.md), in which the sender chooses one deputy, and none keeps a long body.

**The problem.** A message to a paused, cut-off or full host stayed on its sender's alone, for up to 30 s or more. If that died, the message was lost and its values were freed ([bug 3104](../bugs/3104-an-unflushed-message-is-lost.md)).

| option | verdict |
| --- | --- |
| Push long bodies, or have `send` wait. | Tried before. Bug 3104's page and [bug 3895's](../bugs/3895-a-message-that-has-not-left-its-host.md) have the figures. |
| Give every message to a second host. | Not built. It doubles the traffic when nothing is wrong. |
| Give late mail to any host that answers. | Not built. The receiver would have to hear from every member before `PeerGone`, so any pause would hold that up. |
| Record the third host in the log. | Not built. One pause would bring an entry from every sender. |
| Give late mail to one host that both ends can work out. | Chosen. [The protocol](../../docs/internals/messages.md#deputies) has its rules. |

**A wrong guess.** The first design also deposited the messages that a receiver holds back for their bodies. But it may have covered their handles, so the sender no longer holds what it would hand on.
Now the receiver keeps those until its deputy has answered, and the deputy has only their bodies.

**In the simulator.** The first 4,000 seeds had no early free, gap or repeat. Eight freed a value late. The judge lets a value wait while a host that may hold it is silent, and did not know that a deputy may.
It now sees deposits as they are written, and those seeds pass. Sixty seeds had 1,368 deposits and 174 forwarded messages, but only 5 forwarded bodies.
The judge does not demand that a deposited message arrives, and no simulated worker waits for `PeerGone`. Only the tests on real processes show those. The model checks have no hosts, and so no deputies.

Shifted random numbers also showed [bug 3896](../bugs/3896-a-silent-keeper-is-dropped-for-a-late-one.md), and a fault of the judge's. A host that had been paused for 40 s renewed into a partition, and the judge counted its silence from that renewal.

**Cost.**

- After a sender's host is expelled, `PeerGone` waits for a round trip to the deputy. If that is silent, it waits for up to `expel_after` (bugs 3954 and 3991), unless the sender had left before (bug 3951).
- A link keeps each unacknowledged message twice, up to 16 MiB. The cost of that at full load was not measured.
- A body that takes over 1.25 s to pull leaves its host twice.
- A deputy that falls silent keeps the values of its deposits until it answers or is expelled.

## A second deputy

The first is the receiver's neighbour by id, so the two are often silent together. Then 2 of 80 messages arrived.

| option | verdict |
| --- | --- |
| The next neighbour. | Not built. It is as likely to share the rack. |
| The oldest member. | Not built. Every node would ask that one at each expulsion. |
| The member nearest to half of the receiver's id. | Chosen. No joiner displaces it, which a test checks for every view of seven nodes. |

The sender turns to it when it doubts the first, or when that answers a reminder with `NoRoomFor`. Otherwise it is sent nothing.

**Cost.** The receiver can't know whether it was used, so it always asks both. A silent second deputy delays `PeerGone` by 5 s, and what it forwards after that is lost. The whole of `expel_after` would have doubled bug 3991's triggers.

**In the simulator.** Of 14,500 runs one failed: 100402 of `--aimed --tight --actions 1500`, with a group that is not whole. Every member that could have kept it was full, and had refused.
One had a withheld copy of the group's only value, and `lacks_room` counts only missing bytes, so the judge took that one to have room. That is read from the trace. The judge was left as it is.

**What is left.** Neither deputy is chosen by rack, and both can be silent or full. Bug 3895 has the rest.
