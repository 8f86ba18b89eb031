---
topic: The exchange, and scale
summary: "How a sender knows that a second host has its mail, who the deputy is, and why long bodies go ahead. It supersedes the first deputies."
---

# Safe mail: one rule in place of two deputies

**The problem.** [Deputies](../superseded/deputies.md) were added in two rounds of patches, and an unflushed message was still lost in four ways: bugs [3895](../bugs/3895-a-message-that-has-not-left-its-host.md), [4062](../bugs/4062-repairs-evict-a-deputys-body.md), [4111](../bugs/4111-more-than-a-deputy-takes.md) and [4112](../bugs/4112-a-message-behind-a-waiting-put.md).
They also took a bystander's room ([3953](../bugs/3953-a-forwarded-body-takes-a-bystanders-room.md)), and any silent neighbour delayed `PeerGone` ([3991](../bugs/3991-a-silent-deputy-delays-peer-gone.md)).
The six have one cause. The sender never knew whether a second host had its mail, so it could not wait when none did.

**The rule.** Each link knows how much of its mail is safe. Senders wait only for what is not. [The protocol](../../docs/internals/messages.md#deputies) has the details.

## Long bodies

| option | verdict |
| --- | --- |
| The deputy keeps an evictable copy. | As it was. Repairs evict it (4062). |
| The deputy holds its copy. | Tried before. It kept out puts and repairs (4151, 4152). |
| Every long body is an ordinary put. | Not built. It fails on a drained host, with too few hosts, and between full ones, and unread bodies fill their sender's store. The first seven tests of `messages/test_delivery_under_faults.py` are those scenes. They passed before this change, and pass now. |
| `send` returns at once, and the node puts a body that is late. | Not built. For a full receiver that is 3953 and 4152 again under another name, and nothing bounds the time that a large body is unsafe. |
| The body goes ahead, and `send` returns once the receiver's host has it. It is put only if that host is silent. | Chosen. |

Since the message is sent last, a send that raises has still sent nothing. No parcel ever waits for a body, so the handoffs of bodies, their weight on links and a stop's watch on their bytes all went.
The receiver's side needed no new table: the body is *expected*, as an aimed put is, and only may not be evicted.

**What it costs.** A long send no longer overlaps with the next. Three runs of each in turn, between two nodes on four cores of a very busy machine, in µs a message:

| | a stream of 40 kB | a stream of 1 MiB |
| --- | --- | --- |
| before | 358, 504, 357 | 2,304, 2,719, 2,751 |
| after | 585, 914, 685 | 1,599, 2,707, 1,447 |

So one thread's stream of bodies just over the limit is about half as fast, and for large ones the noise hides any cost. The time from a single `send` to its `recv` varied too much to compare.
The source of the crates grew by about 190 lines. Bodies and futures lost their queues, but the choice of a deputy, its naming and the waits are new.

**What it breaks.** A program that sent a long message to a host with no room, and made that room later from the same thread, now waits 45 s and gets `StoreFull`. A host refuses a body only when it is already a quarter beyond its size, so that is rare.
But the tests of bug 530 swap small values between two such hosts, and each frees its room only after its own send. So the 2 MiB that a full store lends to outgoing bodies are now lent to incoming ones too.
One loan serves both ways. On a host that is beyond its limit, unread bodies can therefore keep its own long sends waiting. Two loans would have needed a second count in the store.

With `--copies 1` a put has no second host, so a long send waits for a silent receiver. A deputy used to take that body.

## Who the deputy is

| option | verdict |
| --- | --- |
| Both ends work it out from the ids. | As it was. It can be silent or full, and the receiver must ask it at every expulsion (3991). |
| The sender chooses, and names it in the table. | The first design. A sender that dies just after its deposit has not named it. And the name must outlast the sender's membership, since a paused receiver skips views, so somebody else has to remove it. |
| The sender chooses, and the deputy names itself, in its own record in the view. | Chosen. It does so whether or not the sender lives. The name goes when the deputy has nothing, or with the deputy, so nothing can be left behind. |

The old page feared that one pause would bring an entry from every sender. The leader gathers members' changes into one view for each rest, which is 100 ms among 60 hosts, so it brings a few views.

A deputy that has let go of everything asks to be unnamed, and new mail can come while that is on its way. The view would still show the old name, and then lose it. So each naming has a serial, which the receipt gives.

**A full deputy.** To go on at a second deputy from where the first stopped would use all the room that there is, but the receiver would have to merge forwards that come in any order.
To give each next deputy as much as it takes would fill every host with copies of one prefix. So each deposit says how large the whole is, and is taken or refused whole. One pair's mail must fit on one deputy.

## When a peer is silent

A doubt takes 1 to 1.5 s, and misses a peer that acknowledges but is behind in the log. So the link asks for an answer at once when its mail is 750 ms old, and calls the peer silent 500 ms later.
A long body, a deposit and a `publish` ask at the start, so they go round a paused host in about half a second. Healthy mail is acknowledged within the window, and adds no frame.

A slow link that still moves gets no deputy. Deposits would double the traffic of a host whose own link is the slow one. Its senders wait once their mail is 2 s old.

**A wrong guess.** The allowance for a silent peer's backlog was first renewed whenever the peer counted as silent. One that is working through 32 MiB is slow to reach the question behind them, so the allowance ratcheted up, and the backlog grew to 69 MB. `a_flood_does_not_keep_the_backlog_of_a_peer_that_has_returned` caught it.

A flood reaches 4 MiB long before its mail is 750 ms old, and its sender then stood still for 1.25 s. So a link that fills up also asks at once.

**With no third host,** as in a cluster of two, senders to a silent host now wait at 4 MiB, and not at 132. That bounds what a death can take. The age does not count there, since waiting would make nothing safe.

## Futures

The message leaves with its pledge, and the put's outcome follows as one more piece of mail, which deputies keep like the rest. The queue moved from the sender's node to the receiver's, where it replaced the queue for bodies.
`Owes` went, because a sender's going now comes behind all its messages.

The audit found what this did to teams. A rank whose host died with its part unsaved used to be silent, and now sent a void handle, so the others raised `Refused` and not `PeerGone`. A team now takes such a handle for its rank's going.

## The judge

`oracle/messages.rs` demands a message once its node has called it safe, or 3 s after it was sent if its host could reach a third. It excuses only the failure of a host that was given the message.
On the old code it failed 4 of 4,000 ordinary seeds: two long bodies, one short message and one future. About 140 more ended early on a fault of the judge's own, since mended.
So ordinary seeds seldom draw the scene, and `--mail` plays it again and again. With that option it catches three flaws: a deputy that is silent, a receiver that does not wait for its deputy, and lost messages behind a put.

The simulator has no names, so it checks the wait that `publish` makes, and real processes check that `publish` makes it. Its stores have no limit for deposits: `hosts/deputies.rs` has the refusals.

## At full load

The fear was that waiting senders would stall every worker. These are single runs of `moorings bench counts --duration 15 --fault-at 3` on 32 cores, with pauses of 10 s. The figure is the worst wait of an exchange among the other hosts.

| struck | paused, ms | killed, ms |
| --- | --- | --- |
| one host of 60 | 442 | 200 |
| six, in one rack | 1,255 and 330 | 163 |
| six, with no racks | 10,824 and 10,132 | 32,638 |

The last row looked like that fear come true, and is not. Six hosts of no common rack have both copies of some values. Each worker of this load is one thread, and one that fetches such a value waits for its keepers, with its exchanges behind it.
With the six in one rack every value has a copy elsewhere, the same mail waits for them, and the long waits are gone. `--fault-hosts` now puts them in one.

The run of 1,255 ms misses the bound of 1 s. Its machine was slow before the fault too, with a p99 of 184 ms, and waited 52 s for its host's processors. Its worst waits came 1.5 to 3 s after the pause, when repairs and deposits both begin. We did not trace which of the two it was.

On 88f1d938, after the checks of the new rules, six paused in one rack gave 834, 175 and 257 ms, and six killed 180. One paused gave 152, and one killed 129. No change had been aimed at this, so the worse run above can come again.

## What is left

- The instant of bug 3895, which [the reference](../../docs/reference/api.md#when-a-message-is-safe) states.
- Bug 3991, for a deputy that has mail of that sender's host for that receiver's.
- A deputy that is lost after its sender, and before it has forwarded, takes the mail with it. That is two hosts, as for a value.
- `PeerGone` for a sender whose deputy was named only after its expulsion comes at once, and the forwards are dropped. That mail had never been called safe.

## The rules in detail

[The manual](../../docs/internals/messages.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

| rule | why |
| --- | --- |
| A peer whose mail is 750 ms old is asked to answer at once. It is silent if it has done nothing 500 ms later, or is doubted. These times leave out the node's own pauses. | No message is added while all is well, whatever the window. |
| The sender **deposits** all that a silent peer may lack with one member that stays, answers and has room, in another rack if it can. The handles are ordinary handoffs. | The six rules then hold its values through the sender's expulsion. |
| Each deposit says how much room all of that mail takes. The deputy reserves so much of its allowance, or refuses, and evicts nothing. | A deputy that can't take everything wastes no room on a part. |
| A deputy that refuses or falls silent is replaced by one that gets everything. It is released once that is safe. | Each deputy's deposits are enough by themselves. |
| A deputy that is drained or stopping takes no more, and goes only once it has nothing. | Its sender may have died, and not yet be expelled. |
| The deputy asks the view to name it for that pair of hosts, under a new serial each time, for as long as it has their mail. | It does so even if the sender has died. A view that is about to forget the last naming makes nothing safe. |
| Senders are throttled while over 4 MiB of a link's mail is unsafe, or any is 2 s old and a deputy could be named. | What a death can take is bounded, and nobody waits for a silent host while a deputy has room. |
| A node that doubts most members deposits nothing. | The fault may be its own, or an overload that deposits would add to. |
| A deputy **forwards** a node's deposits as it installs that node's expulsion, and stays named until the receiver has answered. The receiver counts each peer's mail, and takes only the next. | Once, in order, and with no gap, even if the receiver skips views. |
| A node that installs an expulsion waits for the deputies that the view names for that sender and itself. Until they have finished, the sender's workers are not exhausted, its puts are not void, and its long bodies stay. | A host with no deposits holds nobody up. |
| A worker whose own node said that it had gone, and whose puts have ended, needs no such wait. | That word came behind all its messages. |
| The wait ends after `expel_after`, and later forwards are dropped. | A deputy that only this node can't hear is never expelled. |

## The corners

These are too fine for the manual.

- `send` blocks while the receiver has 16 MiB of unread messages, or while 128 MiB of this host's messages wait for hosts that don't answer, or too many are unsafe. In a store that is over half full, it also blocks once new values that were sent to one silent host take an eighth. So do other workers' sends from this host to that one, even with no handles. A `recv` by tag alone [waits in vain](../../docs/reference/api.md#choosing-a-message) if that tag's sender is stuck behind 32 MiB of its own other messages.
- A host that leaves its messages unanswered for about a second is silent, and they are also given to a third. If that is silent too or has no room, another is given all of them.
- A drain or a stop of that third host waits until another has those messages. If their sender's host has died, that lasts until it is expelled.
- A host keeps up to half of its `--memory`, and at most 256 MiB, of others' messages. That comes on top of its store. Each message counts for about 200 bytes more than it has, and one host's messages for another must fit on one third host.
- `send` waits while over 4 MiB of this host's messages for the receiver's are [unsafe](../../docs/reference/api.md#when-a-message-is-safe). It also waits while one of them is 2 s old, if a third host could take it.
- A body of over 32 KiB goes to the receiver's host before `send` returns. If that host has no room, `send` waits for 45 s, and then raises `StoreFull`.
  If it is silent for half a second, the body is put like any value, and `recv` fetches it. If that put gets no room, `send` tries it and the receiver's host by turns. Where a put would have no backup, as with `--copies 1` or on a drained host, `send` waits for the receiver's host instead.
- After a sender's host is expelled, `recv` raises `PeerGone` at once, unless a third host has messages of that host for the receiver's. Then it waits until that host has answered, or has been silent for `expel_after`.
  There is no such wait if all the messages of a sender that had left have come. A sender's last messages can come after `watch` has answered, and after a successor's first.
