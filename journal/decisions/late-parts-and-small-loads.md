---
topic: Languages and tools
summary: "Why the inbox lets go of a dropped team's parts, and a tenth off loads of small values."
---

# Late parts, C's threads, and loads of small values

Three things that [the second reading](../runs/reading-arrays-and-saves.md) and [the saves](saves.md) left open.

## A part that comes after its team was dropped

It was set aside under a tag that no call could ask for, and held its value until the worker closed.
Now the inbox knows the tags of dropped teams and plans, and lets go of such a message where it would have set it aside.

| other option | why not |
| --- | --- |
| Keep only what is for a live team | A quick rank's tile may come before this rank has made the team. |
| Have the heartbeat's thread read the mailbox | That would end the mailbox's back-pressure for the program's own messages. |
| Have the node discard by tag | It needs a new request, and datagrams go around the node. |

So a worker that never looks for a message again still holds the part, as it does any unread message. Each dropped team or plan leaves one tag in a set until the worker closes.

## Two threads in one team, in C

A second call was already refused, but `moorings_put_global` took the team only after its put. So two threads' calls took their turns as their puts ended, which differs between ranks.
It now takes the team first. Waiting for the lock would not have helped, since each rank could still grant it in another order.
The test holds one thread inside its call with a tile whose page can't yet be read, so it needs no timing.

## A scribe's table of open files

A scribe's eight threads open 64 files each. Linux doubles a process's table of files as it fills, and once there are threads each doubling waits for an RCU grace period.
That was a guess from reading, and no profile confirmed it. The scribe now grows the table before it starts a thread.

Loads of 10,000 values of 4 KiB from a cold cache, on four hosts and eight cores of a very busy machine, in turn, with only this change:

| | ms | median |
| --- | --- | --- |
| before | 412, 357, 345, 353, 382 | 357 |
| after | 296, 358, 304, 321, 322 | 321 |

That is a tenth, and the target of 1.5 times the plain reads is still missed by far. Each value remains a put, a backup, a handoff and a ticket's entry.

The transpose was neither profiled again nor changed.
