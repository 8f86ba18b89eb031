---
topic: Knowing that it works
summary: "A repair may go beyond `--memory`, and backups leave full hosts. It supersedes making way."
---

# Overdrafts and moves

A group is repaired whole, onto one host. When no host had room for it, [a planner](../superseded/making-way.md) moved other groups out of the way.
That is bin packing. It was extended once, for [bug 3881](../bugs/3881-groups-do-not-change-places.md), and [bug 3981](../bugs/3981-longer-rearrangements.md) needed the next extension.
Meanwhile nothing moved a backup for any other reason, so other hosts' copies could keep a host's own workers out ([3664](../bugs/3664-quick-puts-still-fill-one-backup.md), [5101](../bugs/5101-backups-keep-a-hosts-own-workers-out.md)).

## The rules

**A group that is short of copies, and fits nowhere, may take its newcomer beyond `--memory`.** That number is a budget, and fetches go beyond it already.
The store may go a quarter beyond, or by that group if it is larger. It takes only memory that the host, its cgroups and its job have free, and leaves a sixteenth of what it could have for fetches.

**A host that is laden, overdrawn or has a put waiting moves one group at a time to the emptiest host,** if that stays less full than the giver was.
Each move lowers the fuller of two stores, so moves end.

## What the simulator says

`testing/sim/tests/layouts` fills four to seven stores of 24 to 40 MiB with values of 3 to 22 MiB, through real puts that take room, and then kills a host.
An exact packer says whether the groups could fit on the rest with a tenth to spare. Of 1,000 seeds, about 820 could. These were still short of a copy 20 s later:

| | `--memory` given, in a roomy job | default memory | no memory beyond the store |
| --- | --- | --- | --- |
| the planner | 5 | 5 | 5 |
| the overdraft alone | 0 | 0 | 114 |
| and moves that only even stores out | 0 of 251 | 0 of 251 | 54 of 251 |
| and a stuck repair counts as kept, for one turn | 0 | 0 | 70 |
| and it keeps that turn while groups leave (chosen) | 0 | 0 | 17 |

The planner never overdraws, so it was run once. In four of its seeds groups were still moving 90 s after the death.
With the chosen rules and default memory, 4,121 of 5,000 seeds had an arrangement. All became whole, and in all 5,000 the moves stopped.

**So a job that has no memory at all beyond its stores is worse off than with the planner:** 2% of such layouts against 0.6%. That is what is left of bug 3981, which [a later check](../runs/checking-overdrafts-and-moves.md) brought down to 1.2%.
We took it, since such a job has no memory for a full host's fetches either, and everywhere else the loss is gone. The planner was removed by "Let a repair that fits nowhere overdraw its newcomer's store".

## Choices

| option | outcome |
| --- | --- |
| Overdraw at the first refusal. | Not built. It would stop one host's puts, and take a job's last memory, beside an empty host. |
| **Overdraw once all the others, or four, have been full.** | Chosen. It costs half a second for each. Hosts are tried in the order of their room, so a fifth is unlikely to do better, and a thousand would take minutes. |
| Overdraw by one value, as a host that spills does. | Not built. A group of two large values would get its first in and never its second. |
| Drains may overdraw. | No. Their groups have all their copies, and the operator can add a host. A stop's last copies may, before any backup gives way to them. |
| A giver asks every host how full it is. | Not built. A thousand laden hosts would send a million messages, and open as many links. It asks the same sixteen, and the four newest, and rests up to 30 s while that is of no use. |
| The giver asks the owner for the move. | Not built. Every laden host would find one added host the emptiest, and overrun it. The taker asks, for one offer at a time. |
| Even out all stores, always. | Not built. It would cost a healthy cluster copying and views, for nothing. A host that is not laden sends nothing, and looks at its groups twice a second. |

## Wrong guesses

- **That evening stores out helps a repair.** It harms one: 14% stayed short with no moves, and 21% with them. Even stores have no large gap anywhere.
- **That a busy taker can drop offers.** Hosts review their room when a view comes, so their offers came in the same millisecond, and one host lost every time for over 5 s. Offers now wait for 1 s, and the fullest giver's is taken first.
- **That full newcomers take equal turns.** Of two, one stays for 10 s and the other for half a second, for ever: by the time that the second refuses, the first is due again.
- **That a moved copy's room is free at once.** If a worker there holds the value, the copy stays as a spare until the next eviction. The newcomer had given up by then, and the taker moved the group back.
- **That any newcomer's bytes may count towards being overdrawn.** A group in one rack tries the full hosts of another once a minute, and each try set off one more move. Seed 4269 was the one in 5,000 that showed it.

## What it costs

- The messages `Overdraw` and `Offer` in place of `MakeWay`, and about as many lines as the planner had.
- An overdrawn host takes no puts until groups have left it. If the whole cluster is full, that is until values are freed. Before, the puts went on and the group stayed short.
- Nodes that are started by hand on one machine each see the same free memory, and may take it at once. Those of a `LocalCluster` [share it](../bugs/5272-nodes-count-the-same-free-memory.md).
- A job that no cgroup measures is taken to need a quarter of its memory for its programs.
- `irreplaceable` still asks whether the copies fit within `--memory`, so it now warns of some losses that an overdraft would repair.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A host that is laden, overdrawn or has a put waiting **moves** groups away. It asks up to twenty others how full they are, always the same sixteen and the four newest, and offers one group to the emptiest.
That host takes one offer at a time, and only if it stays less full than the giver was. It then asks the owner to put it in the giver's place, by an ordinary repair. So each move evens two stores out, and moves come to an end.
Backups go first. Once a put has waited for 1 s, its host also **sheds** the groups that it has filled itself, if over an eighth of their bytes is in values that none of its workers holds. Another keeper then owns them. Their taker, and the hosts that were asked taken together, must stay under half full, or seven eighths once a put has waited for 10 s.
Neither host begins a move while it gives or gets a repair, and none leaves a group in one rack. A repair that can't even overdraw its newcomer counts as kept there, and keeps its turn for up to 3 s while other groups leave, but only once on each host.
If it still has no room, and the hosts' rooms add up to its size, its owner **shuffles**: it has one host after another move any group to any host with room, until one has room for the repair. It stops after 128 such moves.

## The corners

These are too fine for the manual.

- When a host falls silent, the others take over its copies, a whole [group](../../docs/internals/keepers.md) at a time. So each host needs room for the largest
  group, and with N hosts for 1/(N − 2) of what one keeps besides. A group has one value, or up to a sixteenth of its owner's `--memory`, less from nine hosts on or in a store that is mostly empty, and more on a host that spills over four times its memory.
  A put does not wait for a full group's twin, so a burst can make one larger. `moorings status` says when there is no room within `--memory` to repair the loss of some host.
- Backups are not spread evenly. But puts avoid a host once half of its store has backups (two thirds with `--copies 3`), or its own workers have the other half, unless every other choice is as full, is slow, or would leave all the copies in one rack.
- A host that has been that full for a second moves backups to the emptiest host, one group at a time, if that evens them out by a sixteenth of a store. So added hosts take a share only once others need the room. A host that spills moves none.
  While one of its puts waits for room, any gain will do, and the other host may evict copies that it has only fetched. The full host then also moves aimed copies, and those that it took over from a lost host. Values that its workers have put move once a put has waited 1 s, [if they hold them no longer](../../docs/operations/memory.md#sizing-memory), and otherwise only while it is beyond `--memory`.
- If a group is short of copies and fits on no host, it takes one beyond `--memory`. That host's puts then wait until groups have moved off it, or values are freed. A drain never does this.
  It takes only memory that is free: it leaves a sixteenth of the host's and of each cgroup's limit, and takes at most three quarters of a job's share that no cgroup measures.
  The nodes that a `LocalCluster` starts with share what is free equally. Nodes that you start by hand on one machine each count all of it.
  With none free, the host moves other groups away instead, which does not find every arrangement that would fit.
- If no host has room for a stopping node's last copies even so, backups of other values give way to them. Those values are then short of a backup until there is room. A drained host takes nothing, even then.
