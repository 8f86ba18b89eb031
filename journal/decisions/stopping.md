---
topic: The replicated log
summary: "Why it first finds an heir for each group, and how a whole cluster still stops at once."
---

# Stopping a node

Bugs [3001](../bugs/3001-a-stop-discards-last-copies.md) and [3002](../bugs/3002-up-join-loses-values.md). A node that was asked to stop gave up its vote, and threw its values away.
[We had turned down](rolling-restarts.md) a stop that waits, since a node can't tell its own stop from the whole cluster's. Now the operator says which it is.

## The rule

**A stopping node goes once each group that it keeps anything of has an heir:** a keeper that answers, lacks nothing, and has said since the stop began that it stays.

| option | outcome |
| --- | --- |
| Every stop is a drain. | Not built. It copies the whole store where nothing is at risk, and needs `--copies` other hosts. |
| The node looks in its view for another keeper. | Not built. The view shows neither a keeper that is stopping too, nor one that has just died, nor one that lacks values. |
| The log grants stops one at a time. | Not built. With no leader no node could stop, though its fellow keepers were well. |
| **It asks its fellow keepers, and has itself drained only if some group has no heir.** | Chosen. A plain stop takes one more round trip. |

It needs no agreement. Each node refuses to be an heir before it asks for one, so of two that stop together at most one gets a yes.

## What went with it

- **Its workers are expelled first.** They would have been a moment later. They can then put nothing behind the handover's back, and what only they held is freed and not copied.
- **A stopping newcomer confirms no inventory.** Otherwise it could replace the last keeper after it had decided to go. One that had confirmed waits for the view that settles it.
- **It keeps its vote and takes newcomers in until it is done.** With two hosts, the second is told to stop before the first's successor has joined.
- **The limit is 60 s with no progress, and not in all.** A fixed limit would lose values that were being copied. Full hosts take turns as a newcomer for ever, so a turn counts only once it has got further than that host's earlier ones. To count only the first was [bug 3347](../bugs/3347-a-stop-gives-up-while-it-advances.md). A turn that [began in time](../bugs/3392-a-hopeless-stop-goes-on.md) may finish.
- **Whatever it waits for counts as progress when it moves:** [unchecked bytes](../bugs/3393-a-stop-gives-up-in-a-slow-copy.md) of a copy, and [its workers' messages](../bugs/3383-a-stop-gives-up-on-mail-that-is-flowing.md). It waits for those to [a silent host](../bugs/3282-a-stop-drops-mail-for-a-paused-host.md) too, until that is expelled.
- **It waits as long for its vote to be taken,** [unless nobody is left who could need that](../bugs/3564-stopping-nodes-take-their-votes-along.md).
- **SIGQUIT stops at once.** A second SIGTERM could not mean that: a launcher and a service manager may each send one.

## Checks

`testing/sim/tests/stops.rs` stops every host of a simulated cluster, in a random order and at a random pace, with pauses. 3,000 seeds lost nothing, and with no handover one of the first ten does.
Its hosts are idle: stops are not yet among the faults of the simulator's main trial.

## One machine with the drain

A stop and a drain were built as one machine in `protocol/leaving`, in the commit "Try a drain and a stop as one machine in the protocol", and the next commit removed it. It was compiled, and never run.
It added 276 lines and removed 202. The two share less than they seem to: a stop waits for heirs and can't be undone, while a drain waits for the view, surveys the other hosts' room, and can be.
So the machine was two sets of states in one type, and the drain's thread still needed a loop of its own around it. As plain sequential code the drain is shorter.

What they do share is when to give up, and that is now one type, `leaving::Patience`.

To make them one for real, a drain would have to give up by the stop's count of turns, with no survey. That removes about 70 lines, and changes when and why each refused drain fails. It was not tried.

## What it costs

- SIGTERM to every node of a cluster that has names or open tickets now takes 60 s, and exits with 1. SIGQUIT is as quick as SIGTERM was. The launchers kill their own clusters, as before.
- `LocalCluster(join=)` takes those 60 s to close if the cluster that it joined has ended first, unless [this process stopped that](../bugs/3344-a-cell-waits-for-a-handover.md), with [most of its voters](../bugs/3391-a-cluster-outlives-its-founder.md).
- Two messages, `AskHeir` and `Heir`.

## What is left

- A group moves whole, onto one host, so the hosts that stay need a little more room than the values take. [Backups give way to it](placing-by-room.md).
- One heir is enough, so a value has one copy until it is repaired, as after any stop.
- A keeper that lacks one value of a group is no heir, even if the stopping node lacks it too. That stop may wait and fail without need.
- `moorings drain` still judges by the view alone: it ends when no group names its host. A drain asked for while the log was paused, before a put in a group that no view had yet, lost nothing in four tries.

## The rules in detail

[The manual](../../docs/internals/keepers.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A node that is **stopping** expels its workers, and asks its fellow keepers which groups they are **heirs** to: they keep them, lack nothing of them, and are neither stopping nor draining.
While a group in which it keeps anything has no heir that answers, it has itself drained. It confirms no inventory as a newcomer. Once every group has an heir, it gives up its vote and says goodbye.

If all the keepers that answer are stopping, and every other host has had no room, the owner **presses** its newcomer, and lets it overdraw. That host is then **crowded**: it leaves every other repair, and **yields** enough groups in which it is a keeper, if that would make room.
It yields one as it would stop: it ceases to be an heir to it, and drops itself only if another keeper then says that it is one. This is the only step that leaves a group short of keepers.

## The corners

These are too fine for the manual.

- A drain first waits for its host's messages to arrive. It fails if those stand still for `--expel-after` and 10 s, or its copies find no room for as long. It is undone if its command is interrupted.
  If only messages that were sent during the drain are held up, the copies have moved for good, and the error says so.
- A drain also fails if it can't reach enough hosts for 45 s, and a ready line has a `warning` if no repair has advanced for as long. `--print-joined` adds an earlier line, on joining.
