---
topic: The replicated log
summary: "Three bugs, and a verdict on each changed test and judge."
---

# Recovery and freezing, checked by someone else

A reader who had not written [the change](../decisions/freezing.md) tried to break it, and compared each changed test with its old version.

## What broke

| bug | what | how it was found |
| --- | --- | --- |
| [5211](../bugs/5211-a-lost-names-last-copy-is-wiped.md) | After a forced recovery, a host wiped the last copy of a value that a lost entry had published. | The forced trials have tickets, and no names. |
| [5212](../bugs/5212-a-snapshot-makes-a-host-think-it-is-dead.md) | With no operator, a host that read its return in a snapshot took itself for dead. A lone host stayed out for good. | By asking when else a former id leaves the table. |
| [5213](../bugs/5213-a-restarted-node-is-said-to-be-frozen.md) | A salvaged and restarted node warned that it was frozen. | By following the page on a cluster of one. |

## What held

- On real nodes, none froze in a pause past its expulsion, a wake while both other hosts were paused, expulsions by an operator, or a rolling restart.
- A frozen former voter, and then a log with no leader: the page's steps led to a leader, a salvage and both names.
- Eight forced recoveries amid a stream of publishes each kept the last confirmed edition.
- The audit's `voters-lost` held every promise. A short run with lost arbiters held all but one, which was a team's error on a host's death and is mended.
- The tests that only gained `--force`, and those of Dask and deputies that call a host dead, passed.
- We found no way to two clusters without `--force`, by reading `recovery.rs`.

## The changed tests and judges

| change | verdict |
| --- | --- |
| A frozen node is in trouble until 4 s after it thaws. | **Too wide, and narrowed.** It excused any freeze, whatever its cause, and the simulator's operator then restarted the node. It also counted as stopping renewals, which could excuse the expulsion of *other* nodes. Now a node that nobody called dead fails the trial if it freezes, and the trouble stops no renewals. |
| Nine files became five scenes. | As strict, but for one. Nothing asserted what the load of a ticket raises once its keepers are gone, which was bug 4101. The forced scene now demands `ValueLost`. No scene has the host that is behind expelled in lost views, as three old ones had. Only the random trials can draw that. |
| 3008's test accepts a salvage. | Stricter: it was an expected failure that was not strict. |
| 3009's test makes its lost entry by a claim. | Stricter: the four tries could all miss. |
| Tests that gained `--force`, and `lost_at_least` for `lost`. | As strict. The latter is the old number. |
| `random.rs` forces after `Superseded`. | As strict as before, when that recovery went on unforced. `rash.rs` demands one leader with no force at all. |
| `allows_splits`. | Only forced runs set it, and those still demand that no last copy is wiped. |
| Seed 594. | Any change shifts the seeds, and it now passes, so we could not replay it. The cause that was given fits the code: the leader counts from when it makes a beat, and the judge from that beat's commit. The judge is then too strict, and we left it so. |
| [A survivor must be in some running table.](unread-joins.md) | Sound. A joiner that has read its join is in its own table, so only one that never served is left out. |
| A node has run only if it had a lease, or was seen to run. | Sound. Its trouble must still have lasted long enough. |
| A member that died before its join landed is lost. | Sound. It asks whether that very process runs. |

## Seed 6589

With `--ambush` it failed as "freed early", with no freeze in it. An open ticket had three values, and one was lost with its only keeper. A waiting load ended the ticket, which freed another value, and raised `ValueLost` in the same instant.
The judge looked between those two. It already allowed for that when it checked the keepers' tickets, but not their values. Both checks now share the one rule, and the checks of a load's result don't use it.

## Not judged

The simulator restarts a node that has been frozen for 20 s, so it would miss one that should have thawed. Only a few scripted scenes demand a thaw.

## A third reading

A model that wrote neither change read the mend for seed 6589. It needs an open ticket, a value of it in a lost group, and a load of that very ticket under way, and the check of the load's own result is as it was. It stands.
The same model read the narrowing of the two excuses for void handles, in `moorings check` and the audit. Each only adds conditions.
