---
topic: The protocol
summary: "Who may call a host silent, and who chooses its replacement."
---

# Repair before expulsion

## The problem

Nothing was copied until a silent host was expelled, after 30 s. So killing a host and its backup 10 s apart lost 3 to 9% of the values,
and a ticket call could wait 20 to 45 s. A worker's 30 s and a keeper's health are different questions.
[The figures](../runs/repair-figures.md) have both before and after.

## Who may call a host silent

Replacing a backup is harmless whoever is wrong, since it goes only once its replacement has everything. So the owner decides that alone.
Taking over from an owner is harmless too, but two hosts that can't reach each other would do it in turn for ever.
These were weighed on paper, and only the last was built.

| how | why not |
| --- | --- |
| The lease alone | It misses a host that reaches the registry and nobody else, and a cut between two keepers. |
| Marks in the view, first come first served; a marked keeper marks nobody | An isolated owner may mark its healthy backup first, and then nobody can take over. Sixty nodes also race to write the same mark. |
| Each lease lists whom its node can't reach | No new message, but each step waits for a beat: up to 4 s on an idle cluster before anything starts. |
| **Doubts are told to everyone, and a take-over needs the registry or most members to agree** | Chosen. One message to each member whenever a node's doubts change, which is no more than a barrier costs. |

One third member's agreement, as first proposed, is not enough. If a partition leaves the registry to both sides, each keeper finds a
third on its own side. A majority can be on only one.

The signal is a link whose acknowledgements have stopped, and not one on which nothing is heard. That also sees a one-way cut, and costs an
idle cluster nothing. There, the first sign is a closed connection or a lapsed lease, and either makes a node send a probe.

## Who chooses

`Node::wanted_changes` takes the verdicts as an argument, and keeps none. So the model checker can give it any verdict at any time, which shows that
they affect only time. A silent owner is still a member, so a view that opened groups for every member would open them for it too, and its backups
would take each over and retire it, without end. Groups are therefore opened only at a join, or when their owner asks.

## What it costs

- A host that is paused for over 2 s loses its groups, and asks for new ones when it wakes. The old ones stay in the view until they are empty.
- A take-over is a barrier, so that group's frees wait until the silent host reports or is expelled. They waited for it before, too.
- While most hosts are silent, nothing is repaired. Killing three of five, 3 s apart, leaves the third's ticket calls waiting for an operator.

## The rules in detail

[The manual](../../docs/internals/keepers.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A keeper is **fit** if it is a member, is not being drained, answers, and is not shut off. An owner whose group is short of fit keepers

A node **doubts** a peer that has left a message unacknowledged for 1 s, and says so in its renewals. Every member then tries that peer
too. After 2 s the peer is **unheard**, and so unfit. A node also tries any peer that has lapsed, or whose connection has closed.
And once a second it **probes** the next member by id, the owners of its groups and the followers of those that it owns, so an idle cluster notices silence too.

A link says nothing of new connections or full packets, which pulls need. So every 4 s each node asks one member to dial it back. After three failures, with members in turn that
answer on their links, it tells everyone that it is **shut off**, until one succeeds. It takes twelve tries that a busy processor could explain. It pulls no repair before its first verdict, so an owner hears that before the node can replace a keeper.
A group that is short of keepers that answer, and has no other host to turn to, takes one that is shut off. That one joins beside the silent keepers, and replaces nobody.
A puller whose dial fails asks the source, on their link, to dial instead, which is a **reversal**. So what is already on such a host can still be fetched and repaired.

| the danger | the rule |
| --- | --- |
| A silent owner repairs nothing. | A backup **takes over**, and names a newcomer in the same view. The old owner stays a keeper until it is replaced. |
| Two keepers that can't reach each other depose each other in turn. | A take-over needs agreement: the owner has lapsed, or most members doubt it. Otherwise the owner replaces the backup. |
| A host that is cut off seizes healthy groups. | A node that doubts most members, or that most doubt, is **isolated**. It repairs a group only if every other keeper has lapsed or is absent. That adds a keeper, and replaces no member. |
| The larger side of a cut comes back host by host. | An unheard keeper that alone is in another rack is not dropped as surplus until a sound host there has a copy. |
| The newcomer is silent or full. | The owner names another. If all are full they take turns, each every 10 s, and the last stays named meanwhile. |
| A group is short of copies, and fits nowhere. | Once all the other hosts or four of them have been full, the owner tries them again, and lets each **overdraw** its store by that group, as far as the job has memory free. |
| The newcomer loses packets, so its pulls crawl. | It says so, and the owner has its speed compared with another host's. If it is slow, the owner names another. |
| The newcomer is behind a wall, with many others that would do no better. | The owner sends it full packets on a new connection. If they don't arrive it tries every member so, and those that are **walled off** count as slow. |
| Each newcomer seems slow while it fills, so none finishes. | Once slow ones have cost 10 s, the next is spared for as long as they have cost beyond that. |
| A keeper has no room for a value that an earlier owner had freed, so answers wait for it. | It is replaced like a silent one. |
| Nobody has room, so an absent keeper can't be replaced. | It keeps its place, since it may come to have the only copy. Ticket calls wait. |
| Fetches and puts take the room that is made for a repair. | The repair takes it in the same turn. On a host that spills it may overdraw by one value, and backups may not while it waits. |
| A source's disk hangs, and its pulls keep their turns. | After 2 s without a byte, a group gives way to any other that has the same sources. |
| Groups choose one newcomer, share out its room, and all move on together. | It says so 2 s later for the one that is nearest to fitting, which gets the room of the others. |
| A rack was silent, and every keeper is now in the other. | A backup is replaced as soon as another rack has a fit member that is not full. |
