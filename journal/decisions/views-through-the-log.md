---
topic: The replicated log
summary: "Making lost, repeated and late requests harmless without a compare-and-swap."
---

# Views through the log

**The problem.** A compare-and-swap gave three things for nothing: a change was made once, on the view that its proposer had seen, and not after the proposer had moved on. It also made owners race, so aimed groups needed
a member that pooled their requests. With a leader, requests are pooled anyway. But they can be lost, repeated, or lie for a minute in the socket of a paused process.

| request | a late repeat would | options | chosen |
| --- | --- | --- | --- |
| a member's changes | open another group, or drain a host whose drain was undone | Void it if the view has moved: owners race again. One fixed batch in flight: a withdrawn order can't be taken out. | Its number is one past the last that the table has settled, and its content is whatever is wanted now. One request of each number counts. |
| a join | bring back a host that has said goodbye | Remember every store that has left, for good. | It has the count of departures that its sender saw, and is void if that has moved. Joins don't void each other. |
| `expel`, `expel --dead` | strike a host that is back ([bug 6](../bugs/006-failed-expel-strikes-later.md)) | A deadline, which needs clocks that agree. | It names the last beat that its sender saw, and is void after a gap. The death is appended on a fresh repeat, after 2 s of quiet. |

The design had the table ignore a death if a beat had heard that node since. That can't happen: the leader appends only when it has applied all before, and no later beat gets in front. So the rule is not there.
What is left of bug 6 is an entry that is committed late, and the command then says that its outcome is unknown.

The design also had a proposer try each change on its own view first, so that a panic would end it and not the leader. That protects nothing against a change that meets a later view. `View::after` was made total instead: a promotion with no newcomer
and a group with no keepers, or one twice, now do nothing. A difference that would give a malformed view is ignored. `tests/table` plays 3,000 seeds of arbitrary entries, requests and damaged differences, and a fuzz target ran the same code a million times in 80 s. Neither found a panic.

Ten views a second would have made each of a few nodes that start together wait 100 ms. A view's cost grows with the members, so the rest is 2 ms for each, up to 100 ms.

## Cases that had no beat

"With no report there is no beat" left two things waiting for ever, which the old tests showed. A launcher could not call the last host dead, so an order now calls for beats that add no time.
And an expelled host waited to reach members that had died, since nothing showed that they had stopped renewing. The leader now lets it in after 2 s in which it has heard no member.

## Two stores at one address

A join used to strike any store at its address, and a vigil, witnesses and tries of absent keepers guessed whether that was safe ([bug 864](../bugs/864-a-namesake-strikes-a-host-that-answers.md)). Holding the same port of the same boot is proof, and nothing else is.
So the rest is deleted, and a namesake simply joins beside the other. The price is that after a reboot the old store is absent until `expel --dead`, or until its groups are repaired.

## The rules in detail

[The manual](../../docs/internals/membership.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A member sends the leader the changes that it wants, under the number after its last that the table has settled. So each number is carried out once, however often it is sent. A step that comes late is void, by its epoch.
The leader makes one view of all that has come, and logs its **difference** from the last. It then rests 2 ms for each member, up to 100 ms, and at least 0.5 ms each unless some joined. Aimed groups wait longer, and so do twins beyond a mesh.

A view has at most 16 joins. A join is void once any node has left since it was sent, so a repeat can't bring back a host that has gone. Two stores may share an address. A joiner strikes one only if its
first read of the log showed that store at its own **seat**: the same port of the same machine, since the same boot. A node that stops says goodbye, which strikes its store at once.

A host that has been expelled joins again only when it has reached half of the members that are renewing, or none is. If its drain had finished, it joins as draining.
Meanwhile, if it is an absent keeper, it goes on renewing, which gives no lease but shows that it lives.

An operator's `expel` does not wait for the lease. It is sent again while the command waits, and counts only if it has seen a recent beat, with no gap since. So a leader that wakes carries out no old order.
With `--dead`, beats have every member try that store. The leader appends the death after 2 s of unbroken beats in which it has not renewed, and nobody has reached it. That entry can still be committed late, and the host then freezes.
