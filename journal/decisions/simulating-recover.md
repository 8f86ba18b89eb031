---
topic: The replicated log
summary: "An operator in the simulator, and the two faults that it found."
---

# The simulator runs `recover`

**The problem.** A trial that lost most voters ended with no verdict on progress, and the workload never drained or expelled the last host that stayed.
That second rule hid a bug.

**The bug** (seed 20, `--voters`). The last member drained, and gave its vote to a host that had left the view. When that stopped, the log ended beside
a live keeper. A draining member now keeps or takes a vote while no arbiter or staying member can, and a voter that has resigned goes before one that only drains.

**The operator.** Once most of a set of voters have been dead for 80 s, it runs the real `recover` on each node in turn, naming the dead, and then accepts.
It could have done so whenever there is no leader, but that would hide elections that fail. The 80 s outlast any restart, so a recovery that should need
no operator shows in the count of those that did, which the older tests bound. `--recoveries` reboots most voters at once. The trial then goes on to its usual end, so
every held value must be on each live keeper, be repaired, and be freed. Only a trial with no member, keeper, arbiter or voter left ends early: 8 of the first 600.

**What the oracle had to learn.** Seeds 30 and 129 were called forks, since a recovery had lost entries that only the dead had applied, as it may. The record now goes
back to the fork, unless a live process has applied more. If views are lost, an expulsion in them is undone. If all of a group's latest keepers died, and an earlier one is a keeper
again, its open tickets may be in force or not: that keeper can't know what was made or ended since.

**What it found,** in 10 of 2,500 seeds from 4,000,000:

- Seven (such as 4001822): a message made in a lost view waited at a survivor, and was delivered once the view's number had jumped past it. Its handle was of a value
  that the restored keepers never had. A host now drops what was made in a view that a recovery has skipped. The table has those numbers, so a snapshot brings them too.
- Three (such as 4001568): a dead voter had no id, and a live member had its address. `--without` named both, so `recover` was refused for ever. The address now means only the voter.

**A fault of the simulator.** Of 2,500 seeds from 4,100,000 with `--voters --ambush --laggards --actions 1000`, seed 4100317 failed, as it did before these changes. The log stood still for 47 s,
and 24 s after that a member has no lease, though beats hear it. A pause that was lengthened had reordered the entries on their way from its log's thread, which a real channel can't do. They now keep their order.

**Not covered.** Names, and a live node that is left out of a recovery. `crates/control/tests/log` and `hosts/names.rs` have those.

## A flaw for each invariant of the log

| invariant | flaw | planted in |
| --- | --- | --- |
| Only committed entries are applied, and a panic stops only that | `ApplyUncommitted`, `PanicOnNames` | the simulator and `control`; `cli` |
| A restarted process is a stranger | `VoteAsPredecessor` | `control` |
| A message waits for its entry | `NoCatchUp`, `ActBeforeApplied` | the simulator; the model and `hosts/` |
| A lease ends before an expulsion | `ExpelUnderLease` | the simulator |
| Only `init` founds, and only a recovery forks | `FoundUnanswered`, `FollowAnyFork` | `control` |
| Silence proves no death | `RecoverOnSilence`, `StrikeTheLiving` | `control`; the simulator |
| What is stale changes nothing | `StaleJoin`, `StaleOrder`, `RepeatChanges` | only `hosts/`, and these are stale requests. No flaw applies a stale entry. |

## 20,000 fresh seeds

On 00942ff7, 2,000 seeds ran in each of ten modes, from 5,000,000. Three modes had several voters. One seed failed, and is open: 5007234, with `--losses --plots --actions 1000`.
A host joined during an outage of the log, no beat heard it for 35 s, and it was expelled just as it had begun to answer. The oracle finds no cause for that. The host never had a lease,
so it had no workers. By the trace the oracle is probably wrong, but that has not been shown.
