---
topic: The protocol
summary: "Which returning keeper to believe about open tickets."
---

# Which returning keeper to believe

*This design was replaced by [keepers that stay in sync](../decisions/in-sync-keepers.md). Its last commit is 84e6679.*

Only a group's keepers store its open tickets, so when both are lost, a host that returns must be believed. But it may have left long
before them, and know nothing of the loads since. A revived ticket holds its value for good.

We had seen that in 2 of the first 3,000 simulator seeds, and called it a limit of three losses. Then [the audit](../runs/audit.md) met it on real processes, in 1 of 8 runs with up to five
hosts of nine lost in a minute. Reading the same code also gave [one way after another](losing-both-keepers.md#keepers-that-never-heard-of-it) to lose a live ticket after a third loss.

**Our wrong guess** was that these were two problems, and that curing one must worsen the other: trust a returning host and tickets revive, distrust it and data is lost. They had one cause. Because a
returning keeper could be stale, we had it forget its tickets as soon as an owner had heard them, and let a keeper with a gap bring back none. Those two precautions were what lost data.

| how | why not |
| --- | --- |
| Never believe a keeper that has been replaced | Between the failover and the end of the repair, it may have one of only two copies. |
| Later keepers remember the ends, and correct the owner when they return | They may be dead. Nothing that only keepers know survives them. |
| Record every open ticket in the registry | Exact and simple, but each pickle of a handle would cost two writes to etcd, and stop when it does. |
| The view records every end until the absent keeper returns | Most never return. The view would grow without bound, and every load of an old ticket would need the registry for ever. |
| **The view records ends until the new keepers have everything, and then disowns the old** | Chosen, and the only one built. |

It is the rule by which Ceph forgets past intervals once a placement group is clean. Half of it was there already: a lone owner recorded ends in the view, and cleared them once it had a backup. The bug was that
clearing them did not also stop the old keeper from being believed.

With staleness ruled out, a keeper can always offer all that it knows, to every owner, until the group is settled. So the acknowledgement of offered tickets went, and so did two special cases
of recording, for a lone owner and for an unknown witness.

## What it costs

- One more view for each owner after a failover or a drain. It raises no barrier.
- Until then, ending a ticket from before the failover waits for a view. Recording *every* end would have been simpler, but a busy group would then make a view for each load throughout a long repair. So the owner notes which
  tickets were first heard of under the present keepers. A question that is put again after a failover doesn't count, since the old owner may have acted on it.
- If both later keepers die, a superseded host's copy no longer rescues a value that only a ticket held. Two deaths were never promised to be survived, and that rescue was the same act as the revival.

Its scripts are [now](../runs/test-changes-recovery.md#the-model-and-the-scripted-races) in `crates/protocol/tests/traps/successions.rs`.

## What its readers found

| found by | the fault | the fix |
| --- | --- | --- |
| Simulator seed 549, an older bug that the new views happened to reach | A container's witness left while its ticket was being made. The maker was told that it was saved before the next witness had it. | The making waits for the replacement. |
| A second reader | A witness heard of a ticket before the next owner did. Correcting it counted as an end, and the view recorded a live ticket as spent. | A correction concerns that witness alone. |
| The same | A host that had handed its tickets to a lone owner, and forgotten them, could still close a later gap with what was left. | An offer that has forgotten a ticket closes none. |
| The same | A group whose keepers both died is never settled, so cancels there use up the view's 16,384 records. | None. [It is a stated limit](../../docs/internals/protocol.md#what-is-not-promised). |

## The same mistake with witnesses

The audit then lost a *container's* ticket, in 1 of 8 runs, when its two keepers and its witness were all cut off. A keeper was back in time, and the contents were safe. The load said `HandleExpired`, which was false.

This was one more precaution. A witness and the backup used to be told of a ticket's end at the same time. If only the witness heard, it let the contents go, and the backup could return with a ticket for an empty container.
So a container's ticket was believed only if a witness was watching, or if the same two hosts had kept the whole nest, which took two walks over it to decide.

| how | why not |
| --- | --- |
| Say `ValueLost` there | True, but the value would still have been thrown away. |
| The witness remembers the ends that it has heard | Without bound, for a container that lives long. |
| **Tell the witness last** | Chosen, and the only one built. Ending a container's ticket takes two round trips in turn, and not side by side. |

The doubtful state can then not arise, and the rule and both walks are gone. Twice now, the way out was to put a step in order, and not to judge afterwards whom to trust.

Its second reader found that an operator's cancel still reached the witness first, that a node which is both backup and witness could confirm as one and be counted as the other, and that releasing 2,000 ends
took cubic time. All three are mended. One window is left: when a drain makes the witness a keeper, the drain does not wait until the next witness has heard.

## What is still lost

A container's *contents* depend on three hosts: its two keepers and one witness. [The last audit](../runs/audit.md#the-verdicts-that-stand) lost a value two containers deep, under a healthy holder, when three hosts of nine went within 8 s.
A second witness would only move that to four. For a nest that a worker holds, the exact cure is that every holder's node witnesses the whole nest, so that the knowledge lasts as long as the handle. We [turned that down](losing-both-keepers.md#contents)
for its cost on each handoff. It could be paid once for each node and nest instead. That has not been built or measured.
