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
