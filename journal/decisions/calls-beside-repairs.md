---
topic: The exchange, and scale
summary: "Lookups that wait for no repair, and repairs that give way to one that a call waits for."
---

# Calls beside repairs

## The problem

In [bug 5353](../bugs/5353-an-awaited-repair-shares-its-links.md), one of five hosts lost power on links of 40 Mbit/s, and 104 of 160 lookups took longer than the promised 21 s. The last took 89 s.
No order of repairs could mend that, since the names were in every group. In the simulator, the making of one ticket waited 219 s for a group that needs 96 s.

## A lookup need not wait

An owner's yes waited for every keeper to have this epoch's inventory, since one that had not might have obeyed an earlier owner's `Free`. Naming a newcomer begins an epoch, so it waited for the silent keeper to be replaced.

**A value in an edition that the owner's table still has can't have been freed.** An earlier owner frees it only on an `End`. The sender of that has applied the entry which replaces the edition, and that comes after the take-over.
So the `End` carries a view in which its receiver no longer owns the group. With this, all 160 lookups are answered 5 s after the loss, of which the script sleeps for 3.

The owner's own copy of the ticket is no proof, since the old owner may have ended that without the backup's hearing. The flaw `TrustOwnEdition` shows it, in `crates/protocol/tests/hosts/names.rs`.
The loads of the model checks and the simulator are not of editions, so the rule rests on that argument and that test.

A second rule was built too: an inventory of any epoch since this owner took over will do. That spared any load whose group had lost a backup. But an open ticket's load then returned long before its end could reach the absent keeper.
Three traps assert that it does not, and the window of [bug 96](../bugs/096-node-dies-in-ticket-call.md) would have grown from a moment to a whole repair. It came with "Let a load wait for no repair where no keeper can have freed its values", and went with "Spare only lookups the wait for a silent keeper".

The first idea was to have the loader read the log again once it was listed. That needs a round trip and a new question, and the owner has the table anyway.

## Other repairs give way

Making a ticket must wait for a second copy, so its repair should have the link. Its newcomer tells the newcomers of the other groups of that owner, and heeds the word itself for groups of any owner.

| rule | the ticket waits, for a group that needs 96 s |
| --- | --- |
| none | 219 s |
| The caller tells them, once the repair moves. They finish their pulls, and then pull for an eighth of the time. | 135 s |
| The newcomer tells them, they stop their pulls once, and each queue rests for 10 s. | 119 s |
| **The same, with one rest for the whole host.** | 111 s |

On real nodes, in that bug's scene, one `dumps` returned 10 s after the loss, and every group was whole after 61 s. That was run once, and not without the rule.

We took the 119 s for a word that had lapsed. It was the dead host's expulsion, which changes each pull's sources, and so made a new queue that had not rested. The simulator also starts its pulls again then, which is 7 s of the 111.

To stop the others altogether would be 8 s quicker. But an awaited repair may crawl for a reason of its own, and they are last copies too. This way their link being idle costs them 10 s, and then at most eight times their time, and only until the awaited one ends.
A repair that has no room, or whose newcomer gets no bytes, holds up nobody. A drain gives way to nothing.

## What is left

- The load of an open or addressed ticket, or of a stream's item, still waits for the repair.
- With three copies a repair may pull from a backup, and only those that share an owner or a newcomer count as sharing a link.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A host sees its own pulls. Once a second it tells each owner which of its puts and long bodies it has **pulled** more of, if those have taken over a second, and how many owners share its link.
Puts go round a backup that three times as many hosts are sending to as their own host is sending to.

Once a second, too, a host whose call has asked about a group that is being repaired tells the newcomer that it **awaits** that group. The newcomer pulls such groups first, the smallest first, and answers while they move.
It also tells the newcomers of groups with the same owner. Repairs that share a link with an awaited one then stop their pulls, once, and rest for 10 s. After that they pull for an eighth of the time, until it is done. A drain gives way to nothing.
It does not answer for a group that it has been too full for, since full hosts take turns for ever.

## The corners

These are too fine for the manual.

- Making, loading or cancelling a [ticket](../../docs/reference/api.md#tickets) can wait for a silent keeper of any value in it, until that is [replaced](../../docs/reference/promises.md#1-a-saved-value-is-lost-only-if-all-its-keepers-die-before-a-repair).
  At full load on eight hosts, with a gigabyte in a group, that is up to 25 s.
  If no other host has room, the call waits until the keeper returns or is known to be dead, or room comes free.
  After a take-over, a keeper may have to copy a value again. If neither it nor any other host has room for that, the call waits for room.
  An addressed ticket waits for its addressee's host in the same way.
- A `publish`, or the making of an open ticket, also waits while one of its values has a copy too few, as after a death. If no host has room for the repair, the `publish` waits for room,
  and raises `Unavailable` after 45 s (`--expel-after` and 15 s more), or `Timeout` if its own is shorter. The ticket is made with the copies that are left, or raises `StoreFull` if that is one,
  once every other host has been tried, one at a time. A silent one may have room, so it is waited for until it answers or is expelled.
