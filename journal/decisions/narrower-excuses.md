---
topic: The replicated log
summary: "What each was narrowed to, and what then failed."
---

# The simulator's excuses, and its lost scenes

**The problem.** Readers had called three of the oracle's excuses wider than their causes, and four scenes had been dropped or never traced.

## Excuses

| excuse | was | is |
| --- | --- | --- |
| `Down` for a group that the caller has not heard of | A load or a cancel, once the opener was lost. | Only once the caller's own view has expelled the opener. The daemon then makes the call again, so no worker sees the error. |
| A forgotten group need not be repaired or retired | No running member had heard of it. | Its opener must also have ended, and no process may have a value of it. |
| A minority may expel a node that has missed a join | Any join during a fault that stopped its renewals. | The joiner must be a member that renews, and the node's table must really lack it. |

The daemon made only a load again, so the first hid [bug 3875](../bugs/3875-a-cancel-gives-up-on-a-live-backup.md). We found that by reading, and showed it on real nodes: 5,000 seeds with no excuse for such a cancel did not.

A node that cancels a ticket of a forgotten group keeps one entry for it. With no excuse for that, seed 100368 (`--steady --aimed`) fails. The excuse stays, for exactly one entry a ticket.
No value is kept, and the node can't tell a forgotten group from one whose keeper will return, and must then hear of the cancel.

## Scenes

A seed plays its scene only in the code of its day, so we replayed the last three on bd4219ee.

| seed | scene | now |
| --- | --- | --- |
| 20 | The last member drained, and gave its vote to a host that had left. | [Fixed](simulating-recover.md), and back in the workload. `the_last_member_keeps_the_log_while_it_drains_and_the_other_host_leaves` has it. |
| 620 | Of three voters one stopped, and another died. 200 ms later the leader dropped the first. | The leader must first hear most of the rest. |
| 869 | Of five voters one died. 1.3 s later another was drained, and a third died just before it was dropped. | The same. |
| 389 | Of three voters one died, a second stopped, and the learner died before it was given the dead one's vote. | Most voters were gone, which needs `recover`. The simulator now runs that, and judges the rest of the trial. |

A death can still come just after the leader has heard that voter. Then half of the two or four that are left are dead, and the log waits until they are restarted or said to be dead, as in any cluster of that size.
One of the first 1,500 seeds with `--voters --ambush --laggards` does so (1151), and its recovery is whole.
`a_death_at_any_moment_of_another_voters_leaving_loses_no_entry`, in `crates/control/tests/log`, plays the scenes of 620 and 869 at each millisecond.

## What else failed

We ran 5,000 seeds from 100,000 in each of five modes, with 1,000 actions. No narrower excuse failed one. These five fail for other reasons:

- **100838, 101562 and 104827** (`--voters --recoveries --ambush`) give out an id twice. We traced the first, which is [bug 3876](../bugs/3876-two-recoveries-give-out-one-id.md). No excuse had a part in it.
- **100786** (`--voters --ambush --laggards`) says that a minority expelled a node. That was cut from the log a millisecond after its join, never read it, and so answered nobody for 29 s. It had no workers.
  The oracle means to allow that for a node that never ran, but counts one that ends itself as having run. No join followed, so the wider excuse would not have applied either. We left the oracle as it is, and the seed still fails.
- **101778** (`--voters --recoveries --ambush`) says that `recover` gave up a cluster with a survivor. The only voter died 7 ms after a second node had joined. The operator asked a third, which had not joined, and named only the voter, so by the trace it had not heard of that join. The seed still fails.
  We then printed each machine's state: the second node had never read its join either, so it had no worker and no value, and the refusal is right. The oracle counts a survivor by the log that died.
  The same holds for 100707 in that mode, and for 101800 and 102190 with `--laggards --losses` too.

A later run of that mode also failed **100310** and **101731**, with a value that was not freed in 15 s. In each, a join landed after its process had died, and the group's new owner had that silent member to wait for.
Promise 5 allows that, but the oracle does not count such a member as silent. We read this from the traces, and left the oracle as it is.

All of these [have since been mended](../runs/unread-joins.md).
