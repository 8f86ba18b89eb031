---
topic: The replicated log
summary: "How a node that had applied lost entries returns with its copies."
---

# Going back to a recovered log

Superseded: such a node now [freezes](../decisions/freezing.md), and reserves are gone.

[Bug 3009](../bugs/3009-left-out-for-one-beat.md). A node that had applied any entry which a recovery lost used to halt, with whatever last copies it had.

## The rule

**Once an operator has accepted the loss, such a node ends its membership, takes the new generation's table whole, and joins again as an absent keeper would.**

| option | outcome |
| --- | --- |
| It follows on if only beats were lost. | Not built. A cut of 2 s starts repairs, and so makes views. |
| It undoes the lost entries, and keeps its workers. | Not built. They may have acted on those. |
| **It is expelled, and keeps its store.** | Chosen. An expulsion already throws away all that rests on views. |

The node that feeds it knows the fork, and sends a snapshot. The node takes that whatever its number, and the host sees from the table's own generations that it departs from the last.

## Where it waits

We first had it go back at once. An older test objected, rightly: one mistaken `recover` on a host that was cut off would then undo all that the rest had done, before anyone had agreed to a loss.
A node that waits still answers, where one that had halted did not. In a simulated cluster, the one voter that had yet to hear of the recovery then saw the rest sealed, and made its own. So an answer says if its sender knows of a later generation.

A lost view may have moved a group off this node, which then discarded it. If the new table still has it as one of that group's keepers, it could become the owner, and have the others discard their copies.
So it refuses the snapshot until the group has been repaired without it, or the other keepers are said to be dead.

## Places that a lost view gave

[Bug 3641](../bugs/3641-going-back-discards-a-repaired-copy.md). A repair in a lost view may have left the last copy on a node that the new table does not count.

**Its join names the groups that it kept, and it becomes a reserve of each that no keeper has served since the recovery.** A reserve leaves its copies as they are, and a whole fetch asks it last.
It is released once a keeper is heard, and becomes the keeper only if all of them die first. So it never overrules one. Of several, the one with the latest lost view goes first.

| option | outcome |
| --- | --- |
| It gets every place back. | Not built. As the owner it could undo puts and tickets that were confirmed since. |
| It waits to join until the other keepers are expelled. | Not built. That takes 30 s, in which their restart would lose the group. |
| It is a keeper again, in the groups that the table lists as dormant. | Built in e31f3248, and undone. A beat that heard a keeper, or a view with a new one, took a group off the list. |
| **The same, but it may own a group only once the other keepers are dead.** | Chosen. It needs a third role in a group, which keeps copies without being filled or counted. |
| The owner merges the inventory of a keeper that returns. | Not built. It would bring back tickets that had ended since. |

In the first attempt our wrong guess was that such a node is as good as the other keepers if nothing was confirmed since the recovery. But the lost entries may have replaced it in turn, or had it free what a cut-off keeper still has. It took the group over, and a keeper that returned later followed its inventory: [bug 3931](../bugs/3931-a-reinstated-keeper-overrules-the-first.md), in 7 runs of 7.

A reserve holds its memory until the keepers return or are said to be dead. Until then its drain is refused, and its stop waits as for any last copy. Each group costs a byte more in a view.
A cluster that has never lost entries has no dormant group, and so no reserve. The simulator's operator names only the dead, so its nodes seldom go back: the tests with real processes are the evidence here.

Two rules complete it. A group that a reserve has taken over is marked, and its owner calls lost any value that it does not know ([bug 4173](../bugs/4173-a-value-that-a-reserve-lacks-is-never-lost.md)).
And a keeper that comes back without a group leaves it to a reserve ([bug 4171](../bugs/4171-an-emptied-keeper-overrules-a-reserve.md)). That goes by its store, and not by its lost view: a host that was expelled has discarded nothing, whatever the view says.
We did not build the other option, that it waits while there is a reserve. Only naming a live host as dead would end that wait.

## Reviving a group

For bugs 3871 and 3872 we built one more rule on top of reserves: if the table had a group at the recovery, and has since lost or retired it, a joiner that kept it brings it back as its only keeper. It did not land. Each scene ran on real processes:

| scene | outcome |
| --- | --- |
| The tests of both bugs | Passed. |
| `publish` or `dumps` of a held handle, before and after the revival | `ValueLost`, and then success. |
| A fetch, a part or a save, before and after | `ValueLost` both times, while the returned host read the value. |
| The ticket of bug 3872, with other values in its group | Still `HandleExpired`, in both runs, since the group was never retired. |
| An open ticket that was loaded after the recovery | It held its value again, and loaded a second time. With 2 s less before the host's return, the value stayed freed. |

The second row could be mended by having each host remember those calls too. The third is then the rule: a value would be lost on some hosts and sound on others, for good.

## What is left

- A reserve may have [missed a ticket](../bugs/4101-a-reserve-has-missed-a-ticket.md), and `status` [does not count](../bugs/4102-status-misses-what-a-reserve-lacks.md) the values that it lacks.
- A repaired copy may come back [too late](../bugs/3871-a-repaired-copy-comes-back-too-late.md) or [after an emptied keeper](../bugs/4103-an-emptied-keeper-comes-back-first.md), and an open ticket be [forgotten](../bugs/3872-going-back-forgets-an-open-ticket.md).
- What was put in a group of a lost view is lost with those entries, as `recover --accept` says.
- What the node freed on the word of lost entries stays freed. So a name that those had replaced raises an error, until it is published again.
