---
topic: The replicated log
summary: "Why the ready line waits for repairs, and asks every member."
---

# Rolling restarts

Bug 1701. Nodes that were restarted in turn, each after the last one's ready line, lost 39 of 60 values on five hosts, and all on two. The line came in about 0.1 s, before any repair.
[The first answer](../runs/reading-the-log.md#why-the-ready-line-does-not-wait-for-repairs) was a warning in the manual. That left the obvious script losing data.

## The rule

**The ready line waits until no value is short of a copy that some host could take.** The node serves workers meanwhile.

| option | outcome |
| --- | --- |
| A stopping node waits while it has the only copy of something. | Not built. It does nothing for SIGKILL, and a node can't tell its own stop from that of the whole job, which it would slow. |
| The successor waits for the groups that named its predecessor. | Not built. After a goodbye or an `expel --dead`, no view that the successor sees names the predecessor. It also misses values that were short already. |
| It waits until the view shows no short group. | Not built. A predecessor on a rebooted machine, or another port, is a sound member in the view for 2 s more. A new keeper may be in the view and still lack values. And the view can't tell a long repair from a stuck one. |
| **It asks every member, until none has a repair left.** | Chosen. A dead member shows by not answering. Owners know who is full, and who lacks what. |

It costs one question and answer for each member at a start, and a round every 25 ms while repairs run, or 5 ms for each member. An answer looks at groups, and at no value.

The old objection was that a repair can wait for hours. So the line comes at once if every host that could help is full, or there is none, and otherwise after 45 s in which no member's repairs got a byte.
Its `warning` then says why. 45 s outlasts a pause that does not expel. Launchers had one time limit for a start, which a long repair would pass, so `--print-joined` gives them a line for each stage.

`LocalNode.restart` now waits too. The fault tests that restart nodes pass `repaired=False`, so that their next fault still comes as early as it did.

## A wrong guess

After two restarts that proved no death, the next node warned that values might be out of reach. The guess was an empty group that nobody had waited for, so those are now awaited too.
The cause was another: a join had opened a group between the two dead members. A group that has all its keepers can spare any one, even if they are silent, so it now counts only once it has lost one.

## What is left

- A script that does not wait for the line, as with a plain `systemctl restart` in a loop, still loses values. So does one that ignores a `warning`.
- Bug 1702, [all nodes restarted at once](../runs/reading-the-log.md#what-is-left-of-1702). A newcomer can be taken in by a node that is stopped a moment later. It can't tell that from a cluster whose voters are cut off and hold values, so it must not forget that cluster by itself.
  It prints no ready line unless the voters had settled, nothing is lost, and `init` names the ways out. It is left so.

## The rules in detail

[The manual](../../docs/internals/keepers.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A node that has started prints its **ready line** once it is settled and no repair is left. It asks every member what it keeps with too few copies, leaving out the members that don't answer,
and asks again until none has anything that another host could take. All the answers of a round must be from one barrier. It gives up, and says so, once no member's repairs have had a byte for 45 s.
Beyond a mesh, if no member has ever left, has been missed for 8 s, or says in its renewals that a keeper lacks a value, it asks nobody, and waits until every member has renewed its lease four times.
