---
topic: The protocol
summary: "How contents and open tickets come back with a value."
---

# Losing both keepers, and getting one back

*This design was replaced by [keepers that stay in sync](../decisions/in-sync-keepers.md). Its last commit is 84e6679.*

A value whose two hosts were cut off and expelled must be readable again when either returns. The
bytes did come back, but two things that only those hosts knew did not: which handles were inside the
value, and which open tickets held it. We had written both down as limits. Then `moorings check`, seed
33, fetched a container that had come back and got `ValueLost` for the handle inside, although that
value's own backup had been healthy throughout.

Only the designs that we chose were built. The others were dropped on paper, for the reasons given.

## Contents

| option | why not |
| --- | --- |
| Free nothing that the expulsion orphaned while any lost container is held | One lost container would keep every value of every group that failed over. |
| *Anchors*: a value's keepers remember the groups that have contained it, and don't free it while the view marks one of those as unsettled | This was the first plan. It is too coarse: dropping one lost container frees nothing while another in its group is held. And the put must wait for the inner value's keepers, which may be silent, or else the anchor can still be on its way when the hosts go. |
| Every handoff of a container carries its contents | Exact, but each handoff costs as much as the whole nest. |
| **A witness**: the first node beyond the keepers to get the handle gets the contents too | Chosen. |

A lost container matters only if some other node holds it, and that node got the handle from a keeper,
or from a node that did. So the contents can go ahead on the same link, and nobody waits. They are
ordinary handoffs and ordinary holds, which failover already lists again. The view, the inventory and
the put did not change. A container that never leaves its keepers costs nothing, and one that does
costs three messages and one more holder for each handle inside. If it is sent to many nodes before the
first has answered, each becomes a witness.

The witness stays one after it has passed the handle on. Letting go with the handle would need the
sender to pass the contents on each time, which is the third option again.

**A wrong guess.** At first no keeper could be a witness, since it has a copy. 6,500 simulator seeds
passed. The model check found, in nine steps, a new backup that was handed the container before it had
pulled its copy, and outlived the owner.

## Open tickets

Nobody but the keepers knows of an open ticket, so the returning host must be believed. But after a
single loss it must not be: its tickets may have been spent since. The difference is whether the owner
has ever had the group's inventory. A ticket is spent only with the backups' confirmation, and a new
backup gets the inventory before anything else. So if only those two hosts were lost, and no survivor
had the inventory, no ticket has been spent behind the back of the one that returns.

The first version offered tickets with each copy, and remembered for good which it had seen. The gap
then never closed: the group could not be retired, and a spent ticket would have said `ValueLost` for
ever. Now the first keeper to return hands over the group's tickets at once, even if there are none.

A load used to spend the ticket with the same question that asked whether the value was there. With one
value lost, that spent the ticket's other values and freed them. A load now asks first and spends
afterwards, which costs one more round trip to the owner.

With a third loss, the first keeper to return may be an old one with stale tickets: 2 of the first 3,000 seeds.
That stood as a limit until [groups were settled](settling.md).

## The second design: a witness that holds nothing

The first witness held the contents for as long as the container lived (last in 082fffa). That had two faults. A silent
witness delayed freeing them, which failed [the first 30-minute check](../runs/audit.md#the-30-minutes) for 2 of 853,135 values. And for that
reason we dared not give a witness to a container that only an open ticket held, so such a container did not come back.

| option | why not |
| --- | --- |
| The container's owner deletes the witness's entries for it | Our first plan, and unsafe. A node that is listed covers further handoffs without asking, so nobody else may delete its entry. |
| The contents' own keepers are the witnesses | They may delay those values anyway. But a put would have to wait for one of them, and it can't go round one that is silent. |
| A third keeper for every group, without the bytes | It would do away with gaps after two losses, but every open ticket would wait for three hosts. |
| **The witness holds the contents only while the container has a new owner that lacks it** | Chosen. |

Rule 6 already keeps an expelled node's entries until every member has reported, so a witness that first lists the contents
in that report is in time. We had used that rule for stand-ins, and had not seen that it serves here too. A witness now costs
no handoffs and no entries in a healthy cluster.

A witness can then be any node, so a container with an open ticket always gets one. The price is that such a ticket is
made and spent with three hosts' confirmation, and waits if any of them is silent. We did not let a spend go round a silent witness,
since it could later revive the ticket.

## How it is checked

Both oracles used to excuse all the contents and open tickets of a lost value. They now excuse the contents only
after a third host has been lost or drained, and the tickets [only after deaths](#checking-any-number-of-losses). With a rule left out (`NoWitness`, `NoTicketWitness`,
`NoTicketsBack`, `EndNotRecorded`), the model check reports the loss or the leak. The scripts are the modules
`witnesses` and `gaps` in `crates/protocol/tests/traps/`.

Three later seeds failed through faults of the stricter oracle, and not of the protocol. In 6013 an expelled
node handed its copy to another that was expelled too, and that copy was not counted. In 20141 (with
`--actions 60000 --ambush`) a silent witness was not seen as a host that may hold the contents. In 20189
(the same) both keepers had crashed, and the owner had given up on the gap.

## Saying that a value is lost

A fetch used to raise `ValueLost` when the owner lacked the bytes. [The audit](../runs/audit.md) found that untrue. One keeper had been expelled and had come back, and the other was expelled 19 s later.
For 0.6 s, until the next offer, the new owner called values lost that a member had had all along. It would have gone on saying so for as long as its pull took. Neither oracle had noticed,
since both excused any error about a value that had once lost two keepers.

| how | why not |
| --- | --- |
| Offer at once in a new view | Shortens the window. An offer can still come before the holder's report, or wait behind another, and the pull takes seconds. |
| The owner's transport answers "not yet" | Saves a round trip, but the rule would be written in three drivers, and fetches on the owner itself never reach it. |
| **The returning host names its copies ahead of its report, and the owner gives the verdict** | Chosen, and the only one built. One rule serves fetches, loads and the making of tickets. |

Only a fetch that has already found the owner lacking pays for the question. While a third host is silent the error now waits for it, since that may be the one that came back.
The two extra messages also double the states of the model checks in which a host returns, from 32 to 75 million for the largest.

The model's oracle now refuses that error once the fetching host has seen the keeper return. Without the rule (`LostTooSoon`), a random walk finds it within 500 steps.
One trap was new: the making of a ticket can now wait at the owner, so its withdrawal could overtake it, and the ticket would have held its value for good.

## Keepers that never heard of it

With three or four hosts of nine out at once, the audit saw a ticket that had ended raise `ValueLost`, and not `HandleExpired`, long after its keeper was back. That keeper had been silent when its partner died.
The view had named a third host beside it, which was lost too. The gap waited for somebody who had seen that pair, and nobody had.

| how | why not |
| --- | --- |
| Leave it, and say so | It takes three losses, and the value really is gone. We chose this at first. But the error told a user to compute again what they had cancelled, and the group stayed in the view. |
| Record in the view that new keepers have met, before they make a ticket | Exact, but every failover would cost another view, and making a ticket would wait for the registry. |
| Let the senior keeper close the gap | Covers one silent newcomer, and not two in a row. |
| **A host that returns says which view it saw last** | Chosen, and the only one built. Keepers that it never knew itself among made no ticket. It rides on the join, so it needs no message. |

Closing a gap too soon would lose live tickets, which is worse than the error. So one test has the middle keepers make a ticket, and fails if the lineage is simply cleared.

A second reader of this change found **an older bug that lost data**. A new backup has the inventory before it has the bytes, and brought back only the tickets of the values that it had. If it returned first, it closed the gap.
The keeper with the bytes was then not believed, and discarded the only copy. That takes three losses, where both oracles then stopped looking. The first fix kept such a backup from closing the gap. The next reader showed that this missed a backup with a container
and not its contents, and left gaps open for good. Now it brings back those tickets too, and only half a nest keeps the gap open. Each reading of this code has found a case with one loss more, and we expect that others remain.

## Checking any number of losses

Those bugs were found by reading because both oracles excused every open ticket after a third loss. They now demand three things of any history, written from the promises and not from [the rules](settling.md):

| demand | how it is judged | excused only if |
| --- | --- | --- |
| An ended ticket stays ended. | Once a load or a cancel has returned, no owner lists the ticket. | An operator cancelled it while no member had it. |
| A live ticket keeps its value. | Its last copy never goes, and no load calls it expired. Once all are back it is listed, loads and fetches. | As many hosts have died with the bytes as there were keepers with them, when it was made or last repaired. Or its group was given up. |
| Doubt ends. | Once all are back, an ended ticket is not called lost, and the view and every table empty. | A keeper died or never heard that it had joined, or the group had over 16 sets of keepers without settling. |

A container's own ticket and bytes count, and its contents do not. A load or a making may also no longer raise `ValueLost` if it began when a member had what it needs, and no host was lost meanwhile.

`--losses` adds a plot that sends three to six of one group's keepers away, each for a time of its own, just after a view or a return, with tickets made and ended in between. Some seeds add drains, deaths, full stores or no backups.
The model's `keepers_lost_in_turn` takes random walks with up to six losses. We tried no exhaustive search of three, since two losses and one return already reach 16 million states.

| code | seeds that failed | revived | lost | doubt | walks that failed, of 17,000 |
| --- | --- | --- | --- | --- | --- |
| `6c28f01`, before settling | 613 of 3,000 | 210 | 203 | 200 | 1,270 |
| the first settling | 629 of 8,000 | 0 | 1 | 627 | 124 |
| `5143a7e`, once containers were judged too | 46 of 3,000 | 0 | 24 | 22 | 31 |
| `4acb36b`, with all the fixes | 0 of 46,000 | 0 | 0 | 0 | 0 |

One more of the 629 was the oracle's own fault. The lost ticket there (seed 6119) and the third row were bugs that a reader and the audit had found minutes before. These were new, and none lost data:

| what was wrong | the fix |
| --- | --- |
| A gap was one number that each offer could lower. An offer that came before a later keeper's was wasted, and the gap stayed open. | A gap is a list of ranges of views, which offers intersect, so their order can't matter. |
| A group whose first keepers never heard of it waited for them for ever. | A set enters the lineage when it is replaced, so the first can be struck too. |
| **A wrong guess** in that fix: that a host returns only after the view that expels it. It can do both in one (seed 113724). | Returns are applied last. |
| Each loss and each return can add a set, and the lineage kept only six. | It has 16, which 1 seed in 30,000 of the harshest mix outgrew. |
| In a group that never settles, a returned keeper kept a ticket past its time limit, or past an operator's cancel. | Both now end it. |
| An old keeper brought back the bytes, and a load raised `ValueLost` without waiting for the member that had the ticket. | The load waits for every report. |

We left one case. A host that is expelled before it hears that it has joined can't say so later, since it never learnt its id. The lineage could keep each keeper's token in place of its id, at eight bytes or more each in a view that
is read every second. It was 4 seeds in 8,000, and its effect is that of two deaths, but without the loss.

## A copy that came back to a silent owner

[The audit](../runs/audit.md) saw a fetch time out on a healthy host, 7 s after the value's backup had returned with it. The owner had been cut off too, and was not yet expelled. A returned copy was offered only to the owner, so nobody else knew of it for up to 30 s.

| how | why not |
| --- | --- |
| Call it a limit | It costs only time, and both keepers had been lost. But a member had the bytes. |
| Name every returned copy to every member | Nearly every return finds its copies unwanted within a round trip, and would first tell all hosts of them all. |
| **Name them to everyone once an offer has gone unanswered for 500 ms** | Chosen, and the only one built. It needs no new message. A container is named only when its contents are listed, which is the rule for the host's own workers too. |

Our first version called an offer overdue whenever the timer next fired. Its second reader saw that an answer about a container fires it at once, so that every healthy return would have been a storm.
