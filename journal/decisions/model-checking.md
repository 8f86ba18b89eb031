---
topic: Knowing that it works
summary: "Every order of steps in small clusters, and what the bounds leave out."
---

# Model checking the real code

## The problem

The listing rules and [the in-sync rules](in-sync-keepers.md) were each checked as a separate, abstract model. That left puts, addressed and reusable
tickets, time limits, carried handles, retiring groups, three copies, repair before expulsion, links and membership only reasoned about.
Another abstract model would have said nothing about the code that ships, so `testing/model` searches the states of the real `Node` and the
real `Host`, which can be cloned and hashed for this purpose.

## How it works

A state is a few nodes, a queue for each ordered pair, the list of views, and an oracle. A step delivers
one message, ends one window, installs any later view, finishes one pull, proposes or commits a change to the view, or is something that a worker
or a fault does. A budget says how often each of those last may happen. Within it, anybody may do
anything at any moment, and dropping is always allowed. Workers hold the nests of their containers, as a client does.

The faults are harsher than life. An expelled node is not told, and goes on working in its old view. So does one that an operator calls dead.
A node may believe anything at all about who answers. A proposal lands however many other views have come first, or in one view with an expulsion.

In every state the oracle demands, with no excuses:

- Every keeper in the latest view, expelled or not, has every held value and every open ticket.
- No keeper has a ticket that was called ended. A ticket that was called expired has a value that no keeper has.
- A group is lost only with the death of its last keeper, and shrinks only by a keeper that died or was expelled.
- A carried handle's bytes are on its holder's host.
- Every error has a cause, and no message or result comes twice.

A state is *at rest* when nothing more happens unless a worker or a fault makes it. There the oracle also
demands that no message is missing, every handoff is covered, every group that is up has all the keepers that it can, nobody keeps a value
that nobody holds, and every table is empty if nothing is held. No call may wait, except the load of an open ticket that has a group down.

The old design's oracle needed five states of health for a value, to say which losses excused what. This one needs none.

Links and membership have models of their own, around `Host`. Connections break at a frame's end or in its
middle, and an old one may still deliver. Leases run on a clock with 3 s ticks, with pauses, outages, swaps
that land late, reads in two halves, and a registry restored from a copy.

## Choices

**Stateright, or a search of our own.** We guessed that a plain parallel search would be much faster, and
wrote one (`9f6cdb7`). On one check of 1,456,243 states, with 4 threads on a heavily loaded machine, six
pairs of runs took:

| search | seconds |
| --- | --- |
| our own | 4.5, 6.6, 5.2, 10.2, 11.1, 7.2 |
| stateright, depth first | 3.6, 3.3, 6.2, 7.3, 9.7, 6.1 |

Stateright's runs left out the checks at rest, so it had a little less to do. Still, the guess was wrong,
and `5cb3ba4` removed our search. The two found exactly the same number of states, in this check and in the
others that we compared, which is some evidence for both.

**Keeping it small.** States share their unchanged parts, and each thread remembers what a given node does
with a given input. Most checks keep only the groups that have a value in them. Expelled nodes that will not return are stopped
once every member has cut them off. We expected to have to normalise the protocol's counters, and did not.

**Repairs at rest.** A repair takes two more views, which each node installs in its own time. A load with one expulsion has 8,463 states if owners
propose only at rest, and 20,753 if they may at any moment. With a false alarm in place of the expulsion it has 121,957, and with two, 16 million.
So only the checks with `early_repairs` or `false_alarms` race proposals against everything else. Every [walk](random-walks.md) with a return does.

## The checks that `cargo test` runs

There are 95 searches, of 26 million states in all, and 30,000 walks. With the planted flaws they took 412 s of CPU time, which was
120 s on 8 cores of a very busy machine. The old design's searches alone took 1,150 s. That is not a speed-up: the bounds were smaller.
[The old ones are back](../runs/test-changes-recovery.md#weaker-for-no-rules-sake-and-restored), so `cargo test` now runs 20 more searches than the table below shows, and 330,000 walks.
With fewer than 16 cores only the small ones run, in about 75 s of CPU time. `MODEL_THREADS` overrides the number of cores. A search uses at most four, and [several run at once](test-lanes.md).

`testing/model/tests/checks.rs` has the bounds, and `starts/` beside it the starts. Node 1 owns the value and node 2 backs it up.
`AT_OWNER` and `AT_THIRD` are three nodes, and say where the first holder is.

| part | searches | states | the largest |
| --- | ---: | ---: | --- |
| addressed tickets | 5 | 2,222,505 | `AT_THIRD, tickets: 1, loads: 1, false_alarms: 1` |
| both keepers lost | 16 | 5,788,898 | `AT_THIRD, deaths: 1, expulsions: 1, returns: 1` |
| carried handles | 7 | 816,057 | `AT_OWNER, carries: 1, sends: 2, expulsions: 1` |
| false alarms | 6 | 956,414 | `AT_OWNER, ticket_kind: Reusable, tickets: 1, loads: 1, false_alarms: 1` |
| handles inside values | 10 | 1,634,977 | `NestInOpenTicket, loads: 1, deaths: 1` |
| joins and drains | 9 | 1,504,889 | `IN_TICKET, drains: 1, early_repairs: true, loads: 1` |
| links that resume | 2 | 962,206 | `sends: [2, 1], breaks: 2, half_writes: 0` |
| membership and silence | 8 | 6,051,330 | `joined (2), ticks: 14, pauses: 1, pauses_before: 2, late_swaps: 1` |
| open and reusable tickets | 12 | 2,856,265 | `IN_TICKET, loads: 2, abandons: 1, expulsions: 1` |
| puts and backups | 9 | 1,687,853 | `Empty, puts: 1, false_alarms: 2` |
| six rules | 7 | 1,589,664 | `AT_OWNER, sends: 2, expulsions: 2` |
| three copies | 4 | 351,219 | `ThreeCopies { nodes: 4 }, deaths: 1` |

## Larger bounds, run once

These ran with `cargo test -p moorings-model -- --ignored`, while the last cures were being made, and found nothing in the protocol. Nor did 420,000 walks
of 69 million steps, with up to six expulsions, two deaths, four false alarms and three copies. The largest bounds of links and membership were not run again.

| start and bounds | states |
| --- | ---: |
| `AT_OWNER, tickets: 1, loads: 2, expulsions: 1` | 801,339 |
| `AT_THIRD, tickets: 1, loads: 1, sends: 1, expulsions: 1` | 1,715,180 |
| `AT_THIRD, expulsions: 2, returns: 2` | 1,495,560 |
| `Down, sends: 1, returns: 1` | 1,064,925 |
| `IN_TICKET, expulsions: 2, returns: 1, loads: 1` | 5,450,950 |
| `IN_TICKET, deaths: 2, loads: 1` | 4,060,747 |
| `AT_THIRD, expulsions: 2, returns: 1, early_repairs: true` | 13,324,685 |
| `AT_OWNER, carries: 1, sends: 1, puts: 1, expulsions: 1` | 411,437 |
| `AT_OWNER, carries: 1, tickets: 1, loads: 2, expulsions: 1` | 2,144,703 |
| `CarriedOnItsWay, fetches: 1, expulsions: 2` | 633,309 |
| `AT_THIRD, false_alarms: 2, expulsions: 1` | 2,228,936 |
| `AT_OWNER, sends: 2, false_alarms: 1` | 11,252,750 |
| `IN_TICKET, loads: 1, false_alarms: 2` | 16,386,168 |
| `Nest, fetches: 1, sends: 1, expulsions: 2` | 930,811 |
| `AT_THIRD, drains: 1, early_repairs: true, sends: 1` | 1,487,854 |
| `AT_THIRD, drains: 1, early_repairs: true, ticket_kind: Reusable, tickets: 1, loads: 1` | 12,675,622 |
| `Held { nodes: 2, by: 1 }, joins: 1, drains: 1, early_repairs: true, expulsions: 1` | 819,574 |
| `AT_OWNER, joins: 1, sends: 1, expulsions: 1` | 2,076,044 |
| `AT_THIRD, drains: 1, early_repairs: true, ticket_kind: Open, tickets: 1, loads: 1` | 5,580,175 |
| `AT_THIRD, ticket_kind: Open, tickets: 1, loads: 2, expulsions: 2` | 2,248,187 |
| `AT_THIRD, ticket_kind: Reusable, tickets: 1, loads: 2, cancels: 1, expulsions: 1` | 3,872,309 |
| `Empty, puts: 2, early_timers: 1, exits: 1, expulsions: 1` | 723,447 |
| `EmptyInRepair, puts: 1, early_repairs: true, expulsions: 1, returns: 1` | 885,201 |
| `AT_OWNER, sends: 3, expulsions: 1` | 4,463,376 |
| `AMONG_FOUR, sends: 2, expulsions: 1` | 7,362,152 |
| `AMONG_FOUR, sends: 1, expulsions: 2` | 2,768,415 |
| `ThreeCopies { nodes: 4 }, cancels: 1, false_alarms: 1` | 7,890,718 |

One of those walks failed at first, by [a fault of the oracle](../runs/test-changes-recovery.md#the-oracle). Some searches were stopped unfinished, and so prove nothing.
Among them were three false alarms, two handoffs while a group is down, and a load with a false alarm among four nodes with three copies.

## What each missing rule leads to

Each `Flaw` is given to a small check that the real code passes, and must make it fail. So are two flaws of the model's workers.
`SeizeAlone` needs a clock, and is caught in `crates/protocol/tests/hosts/`. The two flaws of the daemon are left to `moorings check`.

| flaws | what the oracle sees |
| --- | --- |
| `SplitBatch`, `NoHoldInTransit`, `CoverOnArrival`, `NoCutOff`, `NoStandIn`, `NoBarrier`, `FreeWhileRebuilding`, `SpendBeforeListed`, `NoNestInParcel` | A held value has been freed. |
| `SavedWithoutBackup`, `IgnoreNewcomer`, `PromoteEarly`, `ConfirmWithoutBytes`, `NewcomerOwns`, `WipeWhenExpelled`, `SameStoreAfterRestart`, `AnswerBeforeInventory` | A keeper lacks a held value. |
| `TicketWithoutBackup`, `NoNestInTicket` | A keeper lacks an open ticket. |
| `IgnoreAbsent`, `NoEpoch` | A keeper has a ticket that has ended. |
| `DropEarly` | A keeper is dropped that could have been replaced. |
| `DeadWorkerHolds`, `NoCatchUp`, `NoReconcile`, `KeepDisowned` | A value that nobody holds is kept for ever. |
| `NoCoverWhenDown` | A handoff is never covered. |
| `NoEnclosure` | A message that had arrived is lost with its sender's host. |
| `CarriedWithoutBytes` | A carried handle's bytes are on another host. |
| `ForgetWhenSent`, `AcceptDuplicates` | A message is lost with its connection, or arrives twice. |
| `CountOwnPause`, `ExpelInMinority` | A host is expelled for the registry's outage, or by a minority. |

Three went unnoticed at first. `SplitBatch` needs two holders on one node, and every node had one worker. `NoCoverWhenDown` passed 2.8 million states,
because the oracle asked only that nothing be left once all was dropped. `IgnoreNewcomer` needs a put between a proposal to promote and its view.

## What the checks found

In the in-sync rules, none was an early free or a loss.

| what happened | found by | cure |
| --- | --- | --- |
| With three copies on three hosts, every put waited once one was expelled. | the first walks | A group of fewer keepers does not count as a repeat. |
| After that cure, the same from about the twelfth expulsion. | reading, then a script | Groups that can't save don't count towards the limit. |
| A put waited for ever if the only other host was being drained. | the first walks | It fails when nothing that it has tried can be saved and no group can be opened. |
| An operator's cancel was confirmed by a backup that did not yet know that it was the owner, while an expelled keeper had the ticket. | the first walks | A round counts only if every answer is of one view. |

The simulator found that a promotion and the newcomer's death in one view dropped a healthy keeper. The model had put each in a view of its own.
It now joins them, and finds that bug in a quarter of a second if the cure is undone. [bugs.md](../runs/bugs.md) has what was found in the old design.

## What is not covered

- More than four members, three handoffs or two expulsions in a search, which only the walks sample, and messages with several outer handles.
- A host that stays silent and stays a member. At rest every member answers, so waits for a silent one are left to `tests/hosts/` and the simulator.
- Pulls take one step, so none ends after its source has been replaced. Range fetches and the size of a store are the daemon's.
- The client's own code for nests. The model's workers only follow its rule.
- The three models are separate: no check has handles, broken connections and leases together.
- A run that goes round in a circle for ever would not be noticed, unless it is a timer, a redial or a series of views.
- Time. Nothing here shows that memory is back within 15 s, and all clocks run at the same rate.
- Back-pressure and early flushes. Back-pressure has scripted tests.
- States are told apart by 64-bit hashes. In the largest check, the chance that two are confused is under 1 in 10,000.

## The decoder

`crates/protocol/tests/wire.rs` gives `wire::decode` 100,000 cases a run: whole frames, cut ones, flipped
bits, random bytes, and random or mutated bodies with good checksums. A counting allocator holds it to 64
bytes of memory for each byte of input. The target in `testing/fuzz` ran 5,379,682 inputs in 121 s, with any
allocation over 1 MB counted as a failure, and found nothing. On the wire format of `560416b`, four processes
(`-jobs=4 -workers=4`) ran 15,643,280 inputs in 171 s. All four ended at the same 3,431 edges, and found nothing. A first try with `-fork=4`
counts for nothing: it reported no coverage, stalled after its first job, and still exited with success.
The fuzzer has not been run on the messages of the in-sync rules. `wire.rs` has.
