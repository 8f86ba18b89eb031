---
topic: The exchange, and scale
summary: "Why a receiver's host grants room before a long body moves, and how that is kept from making new deadlocks."
---

# Room is granted before a body moves

**The problem.** [A long body goes ahead of its message](safe-mail.md#long-bodies), and only messages were throttled. So each sender got one body into the receiver's store, whatever was there. A gather filled its root ([6042](../bugs/6042-each-sender-passes-a-full-mailbox.md)), kept out the one body that `recv` needed ([6148](../bugs/6148-later-bodies-keep-out-the-oldest.md)), and failed for time ([6051](../bugs/6051-a-long-message-fails-behind-others.md)).

**The rule.** The word that announces a body is now an offer, and names the receiver. Its host pulls at once while unread bodies take under half of the store, so the usual message costs nothing more. Otherwise the offer waits in line, and its sender is told that it does.

The first draft was just that, with "and always one". Each row below is a program that worked before and would have hung under it. They were found by reasoning, before anything was built, and each has a test in `tests/messages/test_many_senders.py`.

| the program | why it would hang | so |
| --- | --- | --- |
| A busy worker has half of the store unread, and its neighbour waits for a message. | The limit is the host's. | A receiver with few unread bodies always gets another. |
| A receiver asks first for the sender that is last in line. | It copies out the bodies that it passes over, but leaves up to 16 MiB of them in the store. | "Few" is that same amount. |
| The same, with senders that have been throttled for what was passed over. | One that had its body there and then heard of the throttle kept the message back, so nobody could read that body. | A message whose body has gone ahead is sent at once. |
| Ranks send over half of a store to each other before any receives. | Each waits in another's line. | A sender that is told that it waits copies its own unread bodies out of the store. |
| Values take most of the store, and `recv` must fetch a body that was put. | Later bodies take the overdraft, though they are under half. | That `recv` copies them out too. |

For the last, the other way was to let that fetch go beyond the overdraft. It would have added one more kind of room, and raised the most that a store can take.

The reasoning missed two more, which a model that attacked the fix found on real nodes within the half hour: grants to [a dead host](../bugs/6261-a-dead-hosts-offers-hold-up-other-senders.md), and [bodies from the receiver's own](../bugs/6262-local-senders-starve-other-hosts.md). Neither counts now.

"Few" was at first an eighth of a small store. An old test that sends 3 MiB to a store of 4 before it receives then hung, and rightly objected: the manual lets a sender count on 16 MiB. So it is now 16 MiB for any store.

The simulator's workers may end with bodies unread, and others in line behind those. Its judge then demands that all else has healed, and that by its own count enough is unread. The workers read, and the line must shrink until it is empty.

**What it costs.**

- At first, a program whose senders got over half of a store ahead, while the receiver waited for them by other means, waited for good ([6264](../bugs/6264-one-long-message-each-deadlocks-a-gather.md)). Now a receiver that reads nothing for a second has its bodies moved to its own memory, so five quarters of a store work as they used to.
- A worker that waits in line may take its unread bodies into its own memory. As for any message that is passed over, each sender is held up at 32 MiB of those, plus the ones on their way.
- Waiting bodies stay in their senders' stores ([6381](../bugs/6381-waiting-bodies-fill-their-senders-store.md)).
- With many busy receivers on one host, their "few" can still add up to the whole store.
