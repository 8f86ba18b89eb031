---
topic: Moving and keeping bytes
summary: "A put stays in its own rack only on the log's word that no other answers."
---

# Puts and racks

## The problem

`--rack` was a preference. A put went round other racks that were [full](../bugs/6002-puts-stay-in-one-rack-beside-full-ones.md) or [out of reach](../bugs/6161-a-cut-off-rack-confirms-puts.md), and was confirmed with both copies in one. But a rule of "never" would stop every put for the 30 s until a lost rack is expelled.

## The rule

**A put is confirmed in one rack only while the view has no staying member of another, or the latest committed beat says that none of those answers.** That beat must have a renewal that the put's own node sent in the last 2 s.
A member does not answer if the beats have missed it for 1.5 s or it is stranded, and no member says that it reaches it.

It is checked when a group is chosen, and again when an attempt is saved. By then a repair may have moved the group into one rack, or the other rack may be back. The put then drops that attempt and makes another.

| option | outcome |
| --- | --- |
| Go by the node's own doubts. | That was the old rule. A rack that is cut off doubts all the others. |
| Refuse while the node is isolated. | Not built. What is left after the loss of the larger of two racks is isolated too, and one of two equal racks never is. |
| Wait for the expulsion. | Not built. It stops puts for 30 s. |
| Take the time at which a beat was applied as its age. | Not built. A node that catches up applies old beats. Its own renewal in a beat gives a true bound. |
| Overdraw a full rack for puts. | Not built. It would only put off the same refusal, with memory that repairs may need. |
| Bind repairs too. | Not built. A second copy in the same rack is better than none. |

Two things had to follow. A node that needs another group now opens only ones that span racks, or a refused put would open one with every host of its own. And an isolated node may open groups while the other racks are away.

A ready line now waits for backups that another rack could take, and warns of those that none can. Before, it called a rack safe to restart that had both copies.

## What it costs

- A rack can put only what the others have room to back up.
- The loss of one of two racks holds puts up until the beats miss it. In `hosts/racks.rs` that is over 1 s and under 4 s, with racks of one to five hosts. With three racks nothing changes.
- If that loss also stops the log, puts wait for its recovery.
- If two equal racks can't reach each other and both reach the log, neither takes a put. Nor does a rack whose only other can't be dialled.
- A put to a single slow host of another rack can no longer go round it.
- The first host of a new rack prints its ready line only once it has taken the backups that it has room for.

A rack that is cut off together with most of the voters is the cluster, as far as anything can tell. It goes on, and `moorings status` warns of such a layout beforehand.

## A changed check

Other choices of group send every seed with racks down another path. Seed 171 of `--slow --damage --ambush --aimed` then failed: a group of three copies dropped its fourth keeper 1.9 ms after another keeper's disk was damaged.
The owner had asked for that before the damage, and a request can't be called back. The judge already allowed for this in a promotion. It now also counts a copy that was found bad only after the last request to drop a keeper had left, and no other.

Seed 1088 of `--steady --actions 1000` failed for the rule's own cost. One link was cut, between a host and the only host of the other rack, and both still answered the log. The judge of steady faults wanted that host's puts to go on, and the judge of racks forbids the only way in which they could.
Real nodes would take a detour through the third host, which the simulator does not have. So a put may now wait under one cut link, only if that parts its host from every staying member of the other racks.
