---
topic: Knowing that it works
summary: "The probes for walls and dial-backs, the two checkers and a peer's verdicts look alike, and why each stays apart."
---

# What looks as if it were written twice

A review of the code named three things to merge. We tried the first, measured the second and read through the third. None was merged.

## The probes for walls and for dial-backs

Both send 10 kB over a new connection. So we had the probe for walls call the one that a dial-back uses, which would have removed one kind of request and about 30 lines.

All 58 tests of walls and detours passed with that. But they ask different questions. A dial-back asks whether this host can be dialled, so it must not let the other end dial instead.
The probe for walls asks whether a repair's bytes can pass, so it must allow that, as a pull does.

It took three tries to find a scene that shows it, since a host surveys its peers only once its own dial-back has failed. Two racks have three hosts each, and one rack can't be dialled from the other. A host's partner for dial-backs is then killed.

| | sound hosts that were taken for walled off, in three runs |
| --- | --- |
| as it is | 0, 0, 0 |
| merged | 3, 3, 3 |

No value was lost there, since racks outrank slowness. But the verdict was false, and nothing would have lifted it while the firewall stood. So the change was dropped.

## The clusters and records of the two checkers

We searched `testing/check` and `tests/audit` for runs of four or more lines that are the same, or the same but for names. They share none.

| | `testing/check` | `tests/audit` |
| --- | --- | --- |
| cuts | by proxies, so it needs no privileges | by routes, in network namespaces or on real machines |
| record | one line for each event, on a clock that stands still with the job | two lines for each call, widened by the machines' skew |
| values | whole words from a key | bytes, arrays in either order, and nests |

One record would mean rewriting the input of one judge, which is a change to every fault test that rests on it. Each was written without sight of the other, and that is why their agreement counts. What could be shared is the opening of a file and the start of a process.

## One state for a peer

The verdicts on a peer are not steps of one ladder. They answer four questions, and any combination can occur.

| question | verdicts | who knows |
| --- | --- | --- |
| Does it answer me? | late, doubted, unheard, silent | this node, from its links |
| Does it answer the log? | lapsed, stranded, accused, marked | every node alike, from the beats |
| Can it be dialled? | shut off | the peer itself, which tells the others |
| Do its bytes pass? | slow, walled off, suspected, on a detour | this node's transport |

A host behind a wrong MTU answers everybody and passes no bytes. One that is cut off from the leader alone has lapsed, and is the best of backups. One state would be the product of these.
Within the first row, `Health` could be one map in place of three sets. About fifty places want the set of the unheard, so that would be no shorter. We did not build it.
