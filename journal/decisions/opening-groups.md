---
topic: The exchange, and scale
summary: "An owner opens a group with no leader, and the log records it later."
---

# Opening a group without the log

## The problem

With no leader, a put whose host's three backups were all dead raised `NotSaved`: [bug 1900](../bugs/1900-puts-with-no-leader.md). A fourth backup needed a fourth group, and a group needed a view.

We first took this and the [views of an all-to-all](cheap-views.md) for one fault. They are two. This put needs a group and can't get one. Those got groups that they did not need.

## Options

Only the last was built.

| how | against |
| --- | --- |
| More groups from the start, as reserves | Only moves the limit. Twelve each would make the view, and the repairs of each failure, four times as large. |
| A group for every pair, implied by its id | A group's id has 24 bits, and three copies need triples. Each death would make a thousand groups real among 512 hosts, nearly all empty. |
| A stand-in copy on any host, within the old group | The old backup may be alive and take over, and it lacks the value. So keepers would no longer be in sync, and every rule of recovery rests on that. |
| Ids that the view gives to an owner, whose keepers only the keepers know | A holder could fetch only from the owner. If that died, nobody could ever call the group lost. |
| **The owner opens it, word of it goes ahead of each handle, and anyone has it recorded** | Chosen. It costs nothing until it is used, and works for any number of dead hosts and of copies. |

[The protocol](../../docs/internals/placement.md#without-the-log) has the rules. A node adds such a group to its own copy of the view, so no other part has a second form for it.

With a leader a put still asks the log, since a group that the view has from the start has none of the limits below.

## Why it is safe

The view does two things for a group. It makes all agree on the keepers, and it orders changes to them. An unrecorded group has one author and no changes, so it needs neither.

- **Saved.** Each put and ticket waits for every keeper of the opening. Each keeps the opening in its store. So all are in sync at any later time, and the record is true however late it is, and whoever sends it.
- **Not freed early.** Only the opener frees. Whoever gets a handle has been told who that is, so the six rules hold as they are. If the opener is expelled the group has no owner, like one that is down.
  The record then gives it one, which is a barrier, and every holder lists itself afresh.
- **Not brought back.** The view remembers which ids it has recorded, so late word of a retired group does nothing.
- **No id twice.** The ids come with the join, and a recovery that may have lost joins skips 65,536 of them.

A datagram between workers could overtake the word, so a node that knows of an unrecorded group sends none.

## Checks

The model starts from a group that has just been opened, and tries every order of a put, a handoff, a fetch, a load, an expulsion, a return and the record: 470,000 states, and 2,000 walks with more faults.
It catches `NoWordOfOpening` and `ForgetOpenings`. The simulator needed no new fault: about one seed in three opens such a group, mostly on a side that is cut off from the log.

Neither found a fault in the rules. The simulator found the first limit below, which we had not foreseen in that form: two hosts that an operator had expelled opened a group before they heard so.

Our own first test with real nodes failed ten times in ten. It killed four of seven hosts, and then waited for a repair, which by design does not happen while most hosts are silent.

## Limits

- While no member has heard of a group, a load of a ticket that names it [waits](../runs/reading-groups-and-sums.md) and then raises `Unavailable`, and `moorings cancel` misses it. If all who had heard are dead, that is for good, where a recorded group would give `ValueLost`.
- The view forgets whether a host died or was only expelled. So a record names it as absent, which is the safe guess, and a repair then replaces it.
- A membership has 32 ids, and the first 129,000 joins get some.
- No group is repaired without a leader, as before.

## Could four open groups replace it?

The mechanism is named in 51 files, so we asked whether a fourth group from the start would make it needless. Three dead voters can then no longer take all of a host's backups.

We built that, with opening turned off, and ran it in turn with four groups and opening on. Twelve real nodes had their arbiter paused and some hosts killed. Each survivor then put 1 MB, with a timeout of 8 s.

| dead, with no leader | puts that worked with opening | without |
| --- | --- | --- |
| 3 at random | 9, 9 and 9 of 9 | 9, 9 and 9 |
| 6 at random | 6, 6 and 6 of 6 | 5, 6 and 6 |
| one of two racks | 6, 6 and 6 of 6 | **0, 0 and 0** |

Backups go to another rack, so with two racks all of a host's groups die together, however many it has. One of two racks must also hold most of the voters, so its loss stops the log at the same moment.
That is a common layout, and the guide says that puts go on without a leader. The promise would narrow, so the mechanism stays. `test_with_no_leader_a_put_goes_round_any_number_of_dead_backups` fails without it too.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

If a put needs another group and no beat has come for 750 ms, its node probes four members at a time, and opens a group by itself, with those that answer. An empty group is in sync, so nobody need agree.
Each member gets 32 ids for that when it joins. The group is **unrecorded** until a view has it, and a node that hears of it adds it to its own view.

- It never changes. Only its opener may own it, and nothing is confirmed without every keeper. So its record is true however late that comes.
- A node sends `Opened` ahead of any handle or message of it, on the same link. One that meets it in a ticket asks the opener and the ticket's maker.
- Every host that has heard of it asks for the record, and keeps that and its copies through an expulsion. The record gives each store the place that it would have had, and is a barrier if the opener has gone.
- The opener may have missed a drain. So a node whose drain has finished confirms no put in such a group, and the put goes round it.
- Only its keepers may know of it. So a ready line waits for a silent member that the log last heard within 1 s of this host's former process, and warns if that is expelled. A group can be unknown only if as many members are silent as it has backups.
  It warns at once of any other member that neither it nor the log hears. So it does of a **stray**: a node that was expelled, has not been declared dead, and at whose address none has joined since. The table lists those.
