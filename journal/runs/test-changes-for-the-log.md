---
topic: The replicated log
summary: "A verdict on each fault test and judge that the two redesigns changed."
---

# The tests that changed with the log and the client's rules

Two redesigns changed or deleted about 13,000 lines of tests and judges. A test that is changed by the author of the code can hide a fault, so the
whole change since 358d5260 was read again, apart from that work. For a changed test the question was whether it is as strict as the design allows.
For a deleted one it was whether a user can still meet its case.

No test that was put back or tightened has found a fault in the product. Eight excuses were wider than they had to be, one test did not reach its case, and several cases had lost their tests.

## Changed after a failure

| change | verdict |
| --- | --- |
| The log's judge allows a second child of a generation | Right: nobody can know of a child whose nodes are all dead, and the second must be in doubt. But it remembered only the first, so a third could live beside the second. **Tightened.** |
| The random log test demands `NoSurvivor` where it demanded a recovery | Right: with no process that the table names, there is nothing to recover, and the refusal is exact. But it then allowed any number of clusters. **Tightened** to one. |
| Statement 4 of `oracle/damage.rs` | Right: no owner can know of damage whose news is on its way. But it went by a promotion's first request and the latest `Lacks`, so an owner could ask again after it knew. **Tightened** to the last request and any `Lacks`. A newcomer that never sends `Lacks` is still excused here. |
| The oracle counts a stranding before a pause | As designed: a stranded node's silence grows. |
| A cut of the only voter is a cut of all the others | Right, and only then. |
| Where hosts vote, a cut between two may stop the renewals of both | Right for a host with no relay, and wider than needed for the rest. Left. |
| A trial that has lost most of its voters is cut short, and owes no progress | Weaker: a leader that drops a voter wrongly looks just the same. One trial in a hundred may end so. **Tightened** for the seeds that once failed, of which none may. Seeds 620 and 869 (`--ambush --laggards`) and 389, at 1,000 actions, end so, and were not traced. |
| Where hosts vote, trials no longer drain, stop or expel the last that is staying | **A changed workload,** so seeds 20, 40 and 300 no longer play the scene that failed. In seed 20 the last member, which was draining, gave its vote up to a host that had left the view. That scene now has no test. |
| Any join since a node's last renewal excuses its expulsion by a minority | Wider than its cause, which is a member that the node has not heard of. Left. The length of its trouble is still judged. |
| A ticket need not be kept while a load is finding one of its values lost | Right: that load ends it. |
| A confirmed publish outlives all hosts but a backup: the dead are declared first | Right: a lookup has always waited for a keeper that may be alive. The answer that it demands is the same. |
| A new host gives a name out only once: awaits the keeper's return | Right, for the same reason. |
| Bug 1541's scene: a cut in place of a pause | Right: paused hosts that had applied nothing more may follow the recovery, so only a cut gives two sides. |
| `test_messages_reach_a_full_host` sends from a thread | Right: the limit on unread bodies is documented, and the sends still have 10 s. |

## The simulator and the models

| change | verdict |
| --- | --- |
| `BackupFull` for an open ticket | By bug 1000's rule. But both oracles also excused it with `--copies 1`, where one keeper is enough. **Tightened.** |
| Under `--voters`, every fault on a host was an outage of the log too | Too weak: 9 s of trouble then explained an expulsion, and no reclaiming was due. **Tightened:** a lone fault on a host that does not lead, and can be spared, excuses nothing more. Overlapping faults and a leader's still do. |
| `expulsions.rs`: a cut is survived for 27 s, not 29 | As designed. A pause keeps its 29 s. |
| A node that is called dead must have been unheard for 1.5 s | Stricter than before, but the design says 2 s. **Tightened.** |
| A minority's expulsion is judged by the worst cut to any machine, not to its writer | Weaker, since no one host writes it now. `hosts/time.rs` has the exact cases. |
| A host that ends its own membership is judged like one that is marked | As designed, since a cut now does that too. |
| `keeping.rs`: a keeper that is called dead counts as dead only once struck | Stricter. |
| A ticket may be kept while its loader's node ends it | By rule 2. No load may now wait for a group that is down, which is stricter. |
| A crash that the voters can't spare becomes a pause | Those crashes are left to `crates/control/tests/log`, which has no values. Only `tests/membership/test_log.py` has both. |
| The model of leases let 27 s of silence and 3 s of outage expel | Weaker than the design, and than the old model. **Tightened** to 30 s. |
| That model begins faults only between ticks | Weaker: the old one paused a host between a request and its answer. `hosts/time.rs` and the simulator do that. |
| `NoEpoch` moved to another bound; the bounds for carried handles became those for long bodies | As strict. The old bound still runs. |
| No test used the flaw `TakeBackLost` | **Ported** to `traps/lost.rs`. |
| `ProbeOldDoubts`, `StrikeSuccessor`, `NoEnclosure` and `NoLineage` | Gone with their rules. So no flaw now shows that the check for storms of messages can fail. |
| `aimed_views` counts views, not proposals | Weaker, but only the leader writes one now. |
| `rollbacks.rs`, `old_registry.rs`, `retreats.rs`, `old_records.rs`, `relics.rs` | Gone with their design. |

## The checker and the audit

| change | verdict |
| --- | --- |
| A loaded ticket may be listed for 5 s, or while a fault holds up its cancel | By rule 2. The value's 15 s still begin with the load. |
| The audit lets a failed load of a plain pickle explain `HandleExpired` | By rule 2: `pickle.loads` had returned, and only a stand-in's use failed. The checker keeps its stand-ins, and has no such excuse. |
| `pause-arbiter` excuses what the registry's outage did | As strict. |
| A cut from the arbiters alone, carried values that were put again | Stricter: they excuse nothing now. An election doesn't either. |
| With `--voters`, a host that is cut from all the others learns its fate only when it is back | Right, as when it was cut from the registry too. |

## Tests of real processes, and of hosts

| change | verdict |
| --- | --- |
| Bug 6's new test stops the leader after 0.5 to 2 s | It did not reach its case: the command first tries the host for 2 s, so the leader had nothing. **Added** 2.5 and 3 s. |
| The test of what is left of bug 6 was deleted | Users still meet it. **Ported:** the command must say that its outcome is unknown. |
| Restores under a publisher, beside waiting calls, with a keeper left out, and keeping a fence | Users meet all four with `recover`, and only idle recoveries were tested. **Ported** to `membership/test_recovering_the_log.py`. |
| The other tests of rollbacks, tampering, etcd, and quorums of hearings | Gone with their design, or already ported. |
| `PeerGone` is accepted of a send to a name that was taken over | As strict: the send must still fail. Its host now hears the log through a member, so the test before it is the one with a host that has no news. |
| `test_thread_limit`: a lookup's timeout of 3 s, not 1 | As strict: it lengthens the outage, and the lookup must still fail. |
| Bug 800's test demands the opposite | By the narrower promise, which the design states. The scene is the same, and the bytes are checked. |
| Sends by name wait for a leader | As designed. It is a loss, and in the changelog. |
| A take-over that was given up may land | As designed for bug 921. It must tell the holder, and spare a later one. |
| A namesake joins, and does not exit | By invariant 6. The live host must still be unharmed. |
| A cut of 27 s is survived; a stranded host is out within 36 s and gets no lease; a pause of 40 s through an outage expels | Each is in the design. |
| `test_firewalls`, `test_log_faults`, `test_hosts_behind`, `test_late_commands`, `test_long_expel_after`, `test_run`, `test_wire` | As strict or stricter, with the same times. |
| A host with no way out may dial the arbiter | Needed, since the old registry was a directory. |
| A signal while `recv`'s decoding tidies up | Rule 1 still promises it. **Put back** unchanged. |
| A signal at any instant of an asyncio call | Rule 1 lets it follow the effect, but not double or leak anything. **Ported** to `processes/test_late_signals.py`, for `send`, `recv`, `loads` and `connect`. |
| Signals after the last look, at the start of a collective, and a handler's `TypeError` in pickling | Gone by rule 1. The last follows from never asking where an exception came from, and is in the limits. |
| A plain pickle whose handle was used, or whose loader died or lost its node half way; a body that loads its own ticket | Gone by rule 2. |
| Inner pickles, editions of classes, setting aside | Gone by rules 3, 4 and 6. |
| A backup that takes the room of a bulky message | Gone: a port with a long body showed that the body comes at once, by the reader's overdraft. |
| Bug 1350's test lets `send` block | Weaker, by the documented limit on unread bodies. The bound is the same, and now counts the store's real use. |
| The xfails of 54, 56, 96, 97, 332, 856, 1023, 1120, 1400, 1425, 1552, 1554 assert the documented behaviour | Each is a narrower contract that the design names, and not a fix. 1552 still pins a silent `False` from NumPy. |
| Bug 421's xfail asserts an error | As designed, though the error is NumPy's and does not say to fetch. Three kinds of element had been dropped. **Put back.** |
| Dask's tests with no backup | They pass, but a carried handle needs no backup, so the sender no longer waits in them. Only the tests with absent keepers make it fail. |

## My own mistakes

Three of the ports failed at first, each by its own fault. One took `lookup`'s timeout for a limit on its wait for a keeper, which it is not. One stopped the leader before
`expel --dead` had sent anything, which is how the gap in bug 6's test was found. The third was the bulky message above.

## Read only by name

The deleted tests of restores and of inner pickles were judged by their names, and so were the changes to `test_classes`, `test_notebooks`, `test_nests`, `hosts/joins.rs`, `hosts/links.rs` and the model of published names.
