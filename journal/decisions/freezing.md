---
topic: The replicated log
summary: "Why a wronged host is never merged back, and what the first design got wrong. It supersedes going back."
---

# Recovering only when it is safe, and freezing

It replaces [going back](../superseded/going-back.md).

## The problem

Five open bugs lost data or split the cluster: [3008](../bugs/3008-a-late-expel-dead.md), [3270](../bugs/3270-a-false-recovery-makes-two-clusters.md), [3871](../bugs/3871-a-repaired-copy-comes-back-too-late.md), [3872](../bugs/3872-going-back-forgets-an-open-ticket.md) and [4103](../bugs/4103-an-emptied-keeper-comes-back-first.md).
In each an operator had named a host that was alive. We then merged that host back into a history that it had left, and that merge had 17 bugs. Each fix added a mechanism: reserves, dormant groups, forfeits, inherited tickets, gaps.

Reading the code showed one more. `expel --dead` made a "whole" recovery with half of the voters, on the operator's word. Both halves of a cut cluster of two could do so, and then stayed apart.

## The options

| option | outcome |
| --- | --- |
| Go on mending the merge. | Rejected. Two histories may each have freed, replaced and ticketed the same value, and no rule picks the right one. |
| Refuse every recovery without proof. | Rejected. A destroyed machine proves nothing, so its cluster could never go on. |
| Take a closed port for proof. | Rejected without trying. A firewall that rejects gives the same answer, and our own tests cut hosts off in that way. |
| **Refuse unless it is safe or forced. Never merge: freeze, and let the operator salvage.** | Chosen. |

## The rules

1. A recovery is **safe** if every host, absent keeper, arbiter and voter answers or is proven dead. It is also safe if it is whole, and the voters that are unaccounted for are fewer than half. Otherwise it seals nobody.
2. `--force` takes the word of `--without` for proof. `expel --dead` no longer recovers anything.
3. If every host answered, no program can have heard of a lost entry, so there is no doubt. Ids are still skipped.
4. A host that was declared dead, or has applied a lost entry, freezes while it may have a last copy. Otherwise it joins again, empty.

## What the first design got wrong

**"Another keeper answers" is not enough.** The design let a host wipe a group as soon as the recovered table had another keeper of it that answered. But lost views may have replaced that keeper, which has then missed every put and ticket since.
That is the very scene of 3872. So a keeper counts only if the group did not change in lost views, or if it is a keeper in both tables, under the same id. The same store is not enough, since it may have been emptied and filled again from the stale one.
The price is that a host may freeze with nothing that the cluster lacks. `test_a_keeper_that_lost_views_replaced_is_no_reason_to_let_go` has the scene.

**Two hosts could each count on the other.** Just after a recovery no member has been missed yet, so two that are both beyond the fork would both wipe. A host therefore waits until its groups have been covered for two lapses, 3 s by default. By then a frozen peer has resigned or been missed. We reasoned this out, and have not seen it happen.

**The snapshot stays.** The design deleted snapshots for a node beyond the fork. But that node needs the recovered table to know whether it may thaw, and to say that it is frozen. To have it forget its cluster and wait as a newcomer would let an old node or `init` capture it.
So its log follows the new generation, as before and only after `--accept`, and its host keeps the old table for the salvage. What went is all that made the old *store* count again.

**A late `Leave` would strike the next membership.** An emptied host has the same store id, so it must lose its places before it joins. It asks for that by its old node id, which is never used again. And a join names its sender's last id, and is void if that has been declared dead meanwhile.

**A host that joined in lost entries is in no table,** so nobody would ask it, and "every host answered" would be false. A voter now writes the last 16 members beside its socket, and its successor, which is the proof of its death, tells the recovery of them.
Holding a joiner's first change back until an older member had seen its join was the other option. It would have stalled a joiner whose elders are all paused. With a wiped disk the hole remains, and then that host freezes on its return.

**Sealed hosts stop applying the old log.** A dead leader's last packet can arrive after a host's last report, and take it past the fork. A seal now lists the stores that were found dead, whose entries are refused for good. Others' are taken only with word of a live leader, so an interrupted recovery blocks nothing.
A timeout was the first idea, but a packet can be later than any. `Flaw::ApplyWhenSealed` shows that the rule is needed.

**Arbiters must be accounted for too.** The design let a recovery that is not whole ignore silent arbiters that were under half of the voters. But lost entries may have given the votes to just those.

## What was run

`crates/control/tests/log/rash.rs` has real hosts that save values under open tickets, among cuts, pauses and deaths, while an operator recovers on any node at any time, and names whoever is silent there.

| | seeds | values judged | recoveries that were not whole | frozen copies | failures |
| --- | --- | --- | --- | --- | --- |
| without force | 600 | 41,005 | 257 | 0 | 0 |
| with force, and false `expel --dead` | 600 | 35,955 | 697 | 3,847 | 0 |

Leaving out the refusal fails its first seed, and leaving out the freeze its 22nd. Its first judge loaded every ticket after a forced run, and failed 12 of 150 seeds. Those loads were rightly waiting for a backup, in clusters with one member left or split for good.
So with force it demands a member that keeps the value and its ticket, or a node that can be salvaged.

The large simulator has one history, so it can't judge a forced split. Its `--rash` has an operator without force, under its whole judge. Its `--false-deaths` calls paused nodes dead, and the judge demands that those wipe no last copy.
Of its first 3,000 seeds with `--rash`, three failed on the judge's idea of a survivor, which counted a joiner that nobody alive knew of. In seed 102221 a node that had never been sealed recovered after a whole generation had died, and gave out one of its ids.
So a recovery also skips past the members that it is told of. That seed showed too that a dead process with no id could not be named, if its successor had none either. An address now means the silent one.

`--false-deaths` passed 1,500 seeds, with 745 freezes. Together with `--voters --recoveries --rash --ambush --actions 1000`, seed 594 of the first 600 fails, and we left it so. The node had been silent for 2.4 s, as the rule asks.
But the judge counts the 2 s from the commit of the last beat that heard it, which a lossy log had delayed by 0.6 s.

## What it costs

- `recover --without` of killed nodes is now refused until they are restarted, or it is forced.
- A wrongly named host that had applied one lost beat used to come back with its copies. Now they must be salvaged and loaded, and handles to them are lost.
- With `--force`, two clusters can still answer at once. Nothing can prevent that: see 3270.

## The rules in detail

[The manual](../../docs/internals/log.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A verdict wrongs a host that is declared dead while it runs, or that has applied entries which a forced recovery lost. The second kind waits for the acceptance, ends its membership, and takes the new generation's table. Either keeps the table that it had, for a salvage.
Its copies never count again. It is **frozen** while it has values of a group that is lost, or has no other keeper that is a member and renews its lease. If lost views changed the group, that keeper must be one in both tables, since a keeper that was replaced has missed puts and tickets.
If a lost entry was about names, it is also frozen while it has values in the groups of a name that differs in the two tables, since the other keepers may have freed those.

A frozen host asks for no join, and tells the leader that it is frozen. Once no such group has been left for 3 s, it joins again without its copies. If the view still counts on its store, it first has that struck, by its old id.
A join names its sender's last id, and is void once that has been declared dead, so a host always judges its copies before a view can make it discard them.
