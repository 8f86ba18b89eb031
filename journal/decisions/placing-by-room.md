---
topic: The replicated log
summary: "Half a store for a host's own workers, and backups that give way to last copies."
---

# Placing by room

Five bugs had one cause: nothing that chose a keeper knew of room until a host was full.
Backups took the room of a host's own workers ([3127](../bugs/3127-one-host-backs-up-a-rack.md), [3128](../bugs/3128-the-first-hosts-fill-first.md), [3129](../bugs/3129-aimed-puts-fill-the-consumer.md)),
and stops lost values that the cluster had room for ([3341](../bugs/3341-a-group-fits-no-single-host.md), [3342](../bugs/3342-backups-take-the-room-of-last-copies.md)).

## The rule

**A backup can be anywhere, so it has the weakest claim to room.** A host tells owners its load, in one message.

| load | when | what it does |
| --- | --- | --- |
| laden | Its own puts have one part in `copies` of its store, or other hosts' values have the rest. That is the guide's own rule of sizing. | Puts and repairs prefer other hosts. Nothing is refused. |
| crowded | A stopping node has found no room anywhere for last copies, and has pressed this host. | It takes no other repair, and drops its copies of groups that have another heir. |

| option | outcome |
| --- | --- |
| Choose the groups again at each join. | Not built. It does nothing for aimed puts or unequal stores, and each restart would add groups. |
| Refuse backups beyond half a store. | Not built. One busy host beside an idle one could use only half of what it can today. |
| Move backups away when a host's own put is refused. | Not built. That put waits for gigabytes to be copied, and in a full cluster groups would go round and round. |
| **Prefer hosts that are not laden.** | Chosen. With an even load that fits, no host is laden, so nothing changes. |
| A stopping node moves only the groups that have no heir. | Not built. The others are repaired as soon as any node has gone, and take the same room. |
| Split a group that fits nowhere. | Not built. A value's id names its group, in every handle and ticket. |
| **Small groups in every cluster, and backups that give way.** | Chosen. |

Puts that are under way to a host when it becomes laden are hedged, but for the first. At first that one was too, so the put that filled a share was sent twice.

To give way is to stop for one group, and is safe by [the same argument](stopping.md): a keeper refuses to be an heir before it asks for one.
An owner can't simply drop its backup. It might be told to stop while that step is on its way, and count on that very backup.

## What it costs

- Four messages: `Load`, `MakeRoom`, `Yield` and `Inherits`.
- Clusters of under eight hosts, those with one copy and those that spill now open twins too. That is a view for each sixteenth of a store, the first time that it fills.
- After a tight stop, values that had two copies may have one. The choice is between that and a sure loss.

## What is left

- Backups that were there already didn't move, so a host could get `StoreFull` beside emptier ones. [They do now](overdrafts-and-moves.md).
- A group that fits nowhere is lost whole, though part of it would fit.
- A drained host is not used, even for last copies. Its operator has been told that it can be switched off.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A host is **laden** once its own puts have one part in `copies` of its store, or other hosts' values have the rest. It tells the owners of its groups. Puts, even aimed ones, and repairs then prefer other backups, though racks and speed come first.
An owner whose groups all have a laden backup opens another, up to those twelve. One whose newcomer is full asks all the other hosts for their room, and tries first those that have enough.
Puts wait up to 1 s for such a new group. Those of up to a thousandth of the owner's store don't, until they add up to a sixty-fourth of it.
A backup that has no room for a long value, but has spares, says so only if it still has none after they have made way. If it finds room later, the put makes no further attempt unless that one stalls.

A group is repaired whole, so it must fit in one host's spare room. In a cluster of N hosts, an owner fills one only to 1/(2N) of its store, which is taken as no more than 1/16 and no less than 1/64. Above 16 MiB, it also keeps one to a quarter of what its open groups have.
Once it is half full, and unless it is short of keepers, the owner opens a **twin**, with the same keepers, and goes on there. No put waits for a twin, or hedges to one.
