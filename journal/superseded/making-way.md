---
topic: Knowing that it works
summary: "Groups that move, so that a repair fits."
---

# Making way for a repair

Superseded by [overdrafts and moves](../decisions/overdrafts-and-moves.md).

A group is repaired whole, onto one host. In [bug 3506](../bugs/3506-repairs-take-each-others-room.md) the hosts had room enough between them, and no single one had.

## The rule

**A newcomer that is still full after a second, or full again, moves other groups to hosts that have room for them.** Its owner would have left by then if it had another host to try.
A move is an ordinary repair, which ends by replacing a keeper that is sound. So no value is ever short of a copy for it.

| option | outcome |
| --- | --- |
| Small groups, and a warning | Built before. Single large values still jammed. |
| The leader plans all of a dead host's repairs. | Not built. It knows no sizes, and could not help where an older group is in the way. |
| Backups give way, as they do for last copies. | Not built. It would only leave another group short. |
| The owner asks each full host to make way. | Not built. Several would do so at once, and take each other's room. |
| **The newcomer plans.** | Chosen. One host acts at a time, and its waiting pull takes the room as it comes free. |

In a cluster that is really full, half-made copies could take the last room of puts. So nothing moves unless the answers show room for all the moves that are needed.
A move ends at its first refusal, and is not tried again for 90 s.

At first a newcomer that could not tell what it lacked moved its smallest group, again and again. The simulator caught that, in seeds 100269 and 101150 of `--aimed --tight --actions 1500`.

A drain that is undone [uses the same message](../bugs/3885-an-undone-drain-leaves-the-others-full.md) to get its places back.

## A second host

In [bug 3881](../bugs/3881-groups-do-not-change-places.md) the newcomer's groups fitted nowhere either. It now takes a group that would be enough alone, and the host that is nearest to having room for it.
It asks that host to free the rest, and tells it everyone's room. As its own it offers only what it could spare once that group had left. The second host moves enough or nothing, and passes nothing on.

Nothing is answered or reserved: the newcomer's next plan finds the room. It asks one host in 10 s, since two would take each other's room.
A move to a full host, which would then make way as any newcomer does, was not built: nothing would bound the chain.

## What it costs

- Two messages, `Move` and `MakeWay`, and so wire 39.
- A second host's moves are wasted if puts take the room first. Among many full hosts, it can take minutes to ask the right one.
- A jammed newcomer asks every host for its room each 2 s, and may put off saying that it is full by up to 3 s.
- If the first full host can't make way, the next has its turn only after 10 s.
