---
topic: The protocol
summary: "Never losing the state, in place of rebuilding it. It replaces the pages on keepers, new backups, losing both and settling."
---

# Keepers that stay in sync

## The problem, and how we knew

[The bugs](../runs/bugs.md) have about 60 entries among nests, open tickets and hosts that return. Each audit found more, and the last
left three verdicts red, one of which lost a value. Every fix had added a mechanism: offers, gaps, witnesses, briefings, lineage,
settling, probation, stranded tickets. They all served one decision, that a group always has an owner, even one that knows nothing.
Such an owner has to rebuild the group from whoever comes back, and judge whom to believe.

## The options

| design | for | against |
| --- | --- | --- |
| Rebuild from witnesses. **The loser; its last commit is 84e6679.** | A handoff of a container costs one handle. | 7,808 lines, 34 kinds of message, and eight exceptions to the promises. It lost data in 2 of 46 staged tries. |
| Durable holds at the inner value's keepers | Handoffs stay cheap. | A container's put waits for other groups' keepers, and state is shared between groups, which is where the bugs were. Not built. |
| No return, and three copies | The smallest. | A cut of minutes destroys saved data. Not built. |
| **Only an in-sync keeper may own, and holders hold nests** | Nothing is ever rebuilt, so nobody is judged. | [Nests cost a handoff for each value](nests.md). A group can be down. Ticket calls wait for a repair. |

The rules are in [the protocol](../../docs/internals/keepers.md). There are now 21 kinds of message.

## Where the code differs from the first sketch

- **A keeper is named by its latest node id,** and a join with the same store renames it. A second kind of id in every group would have
  needed a look-up at each use. The view keeps the profiles of absent keepers, which is also what an operator needs to see.
- **The view names no newcomer.** The sketch had the view name one whenever a group was short, and replace it freely. But only the owner knows
  who answers and who is full, so the view would have needed marks for both. [The owner asks](early-repair.md), and the view only records.
- **One newcomer at a time.** With three copies and two missing, the first repair is the urgent one, and it gets the whole link.
- **Answers wait for the newcomer's acknowledgement, and not for its bytes.** It can't own the group before it has confirmed the
  inventory, and what is mirrored after that is in order behind it. So after a death that is known, ticket calls don't wait for the copying.
- **An inventory is confirmed once,** where each value used to be. Unsaved puts are listed apart and confirmed one by one, since a put whose
  worker is paused half way through writing would otherwise hold up every ticket call of the group.
- **Questions go by group, not by value.** A ticket of 100,000 values would have been 800,000 messages. It is now eight for each group.
- **Lost groups are remembered,** a few bytes each. A group that is gone is either retired or lost, and a load must tell `HandleExpired` from `ValueLost`.
- **A load that finds a required value lost ends the ticket.** Loss is now final, so the ticket could never be loaded, and it would hold its other values for good.
- **A load that has begun to spend waits for a down group,** where all else fails at once. Part of the ticket may be spent, so a second try would find values gone.
- **A lone keeper may make open tickets.** That was refused because a backup might return without them. A backup that was dropped can't return.
- **A source that lacks a value no longer means anything** but that the asker's view is old. The view alone says down or lost, so a fetch asks nobody.

## What it costs the main job

Nothing that we could measure. These are alternating runs of `counts` for 10 s on a quiet 32-core machine, just before the new recovery was merged (4ad6c06) and just after (c1bc1df).
Both held messages back, had TLS and let holders hold nests, so this is the cost of the in-sync rules and of dividing the protocol into parts. All held 200,000 handoffs a second, with no error.

| | 1 MB exchange, p50, ms | p99, ms | the loaded floor's p99, ms | the nodes' cores |
| --- | --- | --- | --- | --- |
| 60 nodes, before | 8.2, 6.4, 5.2 | 30.0, 13.6, 11.6 | 9.9, 5.0, 4.1 | 12.3, 12.7, 12.7 |
| 60 nodes, after | 5.9, 5.0, 4.7 | 16.1, 10.0, 9.8 | 6.4, 4.4, 4.2 | 12.4, 12.5, 12.9 |
| 4 nodes, before | 9.0, 10.5, 7.0 | 43.7, 52.1, 28.1 | 3.4, 3.9, 3.1 | 3.6, 3.6, 3.4 |
| 4 nodes, after | 6.9, 6.9, 7.1 | 36.4, 27.5, 23.7 | 3.4, 3.2, 3.1 | 3.5, 3.5, 3.5 |

It is no gain either: the machine's host grew quieter throughout, the old code always ran first, and each p99 rests on about 400 exchanges.

## Wrong guesses

- The first round turned down a "ready" flag for a new backup, because it needed a rule for an owner lost before it was set, and another
  for a group with no copy. Those two rules are *down* and *lost*, and they are a few lines each. Avoiding them took about 1,700.
- We expected the crate to lose those 1,700 lines. It lost about half as many, because early repair is new, and because parts with
  private state need an interface where shared fields needed none. It went from 7,808 lines to 6,970 (0d1719c), and to 7,510 with each part's own tests and the fixes (7abb5ad).
  Aimed puts, published names, selective receiving, spilling and steering have since taken it past 9,500.
