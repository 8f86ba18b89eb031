# Going back to a recovered log

[Bug 3009](bugs/3009-left-out-for-one-beat.md). A node that had applied any entry which a recovery lost used to halt, with whatever last copies it had.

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

## What is left

- Only the groups that the new table places on the node come back. What was put in a group of a lost view is lost with those entries, as `recover --accept` says.
- What the node freed on the word of lost entries stays freed. So a name that those had replaced raises an error, until it is published again.
