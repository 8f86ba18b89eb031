# Model checking the real code

## The problem

The six rules had been checked as a separate, abstract model. Tickets, nests, carried handles, puts,
failover, drains, links and membership had only been reasoned about. A second abstract model would have
said nothing about the code that ships, so `crates/model` searches the states of the real `Node` and the
real `Host`, which can be cloned and hashed for this purpose.

## How it works

A state is a few nodes, a queue for each ordered pair, the list of views, and an oracle. A step delivers
one message, ends one window, installs any later view, finishes one pull, or is something that a worker
or a fault does. A budget says how often each of those last may happen. Within it, anybody may do
anything at any moment, and dropping is always allowed. An expelled node is not told, and goes on working
in its old view.

The oracle knows what workers were told and which hosts have which bytes. In every state it demands:

- A value that a live worker or a ticket relies on is on its owner, with all that is inside it.
- It has two copies if it has lost no keeper, and whenever its owner says that it has.
- A carried handle's bytes are on its holder's host.
- Every error has a cause, and no message or result comes twice.

A state is *at rest* when nothing more happens unless a worker or a fault makes it. There the oracle also
demands that no call waits, no message is missing, every repair and drain is done, nobody keeps a value
that nobody holds, and every table is empty if nothing is held.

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
with a given input. Most checks keep only the groups that have a value in them. Expelled nodes are stopped
once every member has cut them off. We expected to have to normalise the protocol's counters, and did not.

## The checks that `cargo test` runs

There are 65, with 109 million states in all. With fewer than 16 cores only the small ones run, which are
about 5 million states. `MODEL_THREADS` overrides the number of cores. All of them together took 1,150 s of CPU time
and 2.4 GB, which was 313 s on 8 busy cores. We have not timed them on an idle machine. More have been added since that count, and so have
[random walks](random-walks.md). The whole then took 318 s on 12 busy cores.

`crates/model/tests/checks.rs` explains the starts. Node 1 owns the value and node 2 backs it up.
`AT_OWNER` and `AT_THIRD` are three nodes, and say where the first holder is.

| part | start and bounds | states |
| --- | --- | ---: |
| six rules | `HeldBesideNeighbour, sends: 2, exits: 1` | 415,158 |
| | `AT_OWNER, sends: 2, expulsions: 1` | 164,220 |
| | `AT_THIRD, sends: 2, expulsions: 1` | 124,696 |
| | `AT_OWNER, sends: 1, fetches: 1, expulsions: 2` | 64,644 |
| | `AT_OWNER, sends: 3, expulsions: 1` | 4,747,013 |
| | `AT_OWNER, sends: 2, expulsions: 2` | 1,456,251 |
| | `AMONG_FOUR, sends: 2, expulsions: 1` | 14,295,109 |
| | `AMONG_FOUR, sends: 1, expulsions: 2` | 7,624,815 |
| addressed tickets | `AT_OWNER, tickets: 1, loads: 1, cancels: 1, expulsions: 1` | 315,466 |
| | `AT_THIRD, tickets: 1, loads: 2, exits: 1` | 701,963 |
| | `AT_OWNER, tickets: 1, loads: 2, expulsions: 1` | 855,045 |
| | `AT_THIRD, tickets: 1, loads: 1, sends: 1, expulsions: 1` | 1,841,940 |
| open and reusable tickets | `AT_OWNER, ticket_kind: Open, tickets: 1, loads: 2, expulsions: 1` | 169,942 |
| | `AT_THIRD, ticket_kind: Open, tickets: 1, loads: 1, exits: 1, expulsions: 1` | 166,768 |
| | `AT_OWNER, ticket_kind: OpenWithTtl, tickets: 1, loads: 1, early_timers: 2, expulsions: 1` | 55,214 |
| | `AT_THIRD, ticket_kind: Reusable, tickets: 1, loads: 1, exits: 1, expulsions: 1` | 594,038 |
| | `AT_THIRD, ticket_kind: Open, tickets: 1, loads: 2, expulsions: 2` | 2,589,902 |
| | `AT_THIRD, ticket_kind: Open, tickets: 1, loads: 1, cancels: 1, expulsions: 1` | 183,092 |
| | `AT_THIRD, ticket_kind: Reusable, tickets: 1, loads: 2, cancels: 1, expulsions: 1` | 4,093,760 |
| handles inside values | `AT_OWNER, puts: 1, sends: 1` | 12,036 |
| | `Nest, fetches: 1, sends: 1` | 49,065 |
| | `Nest, fetches: 1, expulsions: 1` | 38,017 |
| | `Nest, fetches: 1, sends: 1, expulsions: 1` | 2,334,528 |
| | `AT_OWNER, puts: 1, sends: 1, expulsions: 1` | 566,678 |
| | `Nest, fetches: 1, expulsions: 2` | 243,094 |
| carried handles | `AT_OWNER, carries: 1, sends: 1, fetches: 1, expulsions: 2` | 186,248 |
| | `CarriedNest, sends: 1, puts: 1` | 30,556 |
| | `CarriedNest, sends: 1, expulsions: 1` | 15,383 |
| | `AT_THIRD, fetches: 1, carries: 1, sends: 1, evictions: 1, exits: 1` | 45,111 |
| | `AT_OWNER, carries: 1, sends: 2, expulsions: 1` | 566,865 |
| | `AT_OWNER, carries: 1, sends: 1, puts: 1, expulsions: 1` | 2,175,561 |
| | `AT_OWNER, carries: 1, tickets: 1, loads: 2, expulsions: 1` | 2,233,174 |
| | `CarriedOnItsWay, fetches: 1, expulsions: 2` | 1,596,842 |
| puts and backups | `Empty, puts: 1, early_timers: 1, full_stores: 1, abandons: 1, expulsions: 1` | 19,056 |
| | `Empty, puts: 1, sends: 1, expulsions: 2` | 39,924 |
| | `AT_OWNER, drains: 1, tidying: true` | 14,611 |
| | `Empty, puts: 1, early_timers: 1, sends: 1, fetches: 1, expulsions: 2` | 660,971 |
| | `Empty, puts: 2, early_timers: 1, exits: 1, expulsions: 1` | 4,564,907 |
| both keepers cut off | `AT_THIRD, expulsions: 2, returns: 1` | 554,410 |
| | `AT_THIRD, expulsions: 2, returns: 1, fetches: 1, early_timers: 1` | 3,221,215 |
| | `AT_THIRD, expulsions: 2, returns: 1, tidying: true` | 1,607,759 |
| | `AT_THIRD, expulsions: 2, returns: 2` | 3,434,487 |
| | `AT_THIRD, expulsions: 2, returns: 1, ticket_kind: Open, tickets: 1` | 2,331,205 |
| joins and drains | `AT_THIRD, drains: 1, tidying: true, expulsions: 1` | 285,873 |
| | `Held { nodes: 2, by: 1 }, joins: 1, sends: 1, expulsions: 1` | 54,185 |
| | `Unpruned { backups: false }, drains: 1, tidying: true, sends: 1, fetches: 1` | 19,431 |
| | `AT_THIRD, drains: 1, tidying: true, sends: 1` | 1,932,367 |
| | `AT_THIRD, drains: 1, tidying: true, ticket_kind: Open, tickets: 1, loads: 1` | 4,401,145 |
| | `Empty, puts: 1, drains: 1, tidying: true` | 4,225,643 |
| | `Held { nodes: 2, by: 1 }, joins: 1, drains: 1, tidying: true, expulsions: 1` | 764,764 |
| | `AT_OWNER, joins: 1, sends: 1, expulsions: 1` | 5,372,104 |
| | `Unpruned { backups: true }, joins: 1, sends: 1, expulsions: 1` | 91,870 |
| links that resume | `sends: [2, 1], breaks: 1, half_writes: 1` | 131,723 |
| | `sends: [2, 1], breaks: 2, half_writes: 0` | 830,696 |
| | `sends: [2, 0], breaks: 3, half_writes: 1` | 825,701 |
| membership and silence | `joined(2), ticks: 15, pauses: 1, pauses_before: 2` | 52,786 |
| | `joined(2), ticks: 14, outages: 1` | 254,585 |
| | `joined(3), ticks: 14, pauses: 2, pauses_before: 2, in_turn: true` | 372,778 |
| | `joined(2), ticks: 3, rollback: true` | 7,230 |
| | `founding(2), ticks: 1, late_swaps: 1` | 11,565 |
| | `joined(3), ticks: 14, pauses: 1, pauses_before: 2, outages: 1, in_turn: true` | 4,258,045 |
| | `joined(2), ticks: 14, pauses: 1, pauses_before: 2, rollback: true, in_turn: true` | 808,618 |
| | `joined(2), ticks: 14, pauses: 1, pauses_before: 2, late_swaps: 1` | 1,514,875 |
| | `founding(3), ticks: 1` | 835,662 |
| | `founding(2), ticks: 12, pauses: 1, pauses_before: 1, late_swaps: 1` | 14,724,489 |

## Larger bounds, run once

These ran on 8 threads of a loaded machine, with `cargo test -p moorings-model -- --ignored`. They found
nothing. They ran before the rule that refuses a load a container that a host has brought back.

| part | start and bounds | states | time |
| --- | --- | ---: | ---: |
| six rules | `AT_OWNER, sends: 3, expulsions: 2` | 45,773,605 | 63 s |
| addressed tickets | `AT_THIRD, tickets: 1, loads: 2, cancels: 1, expulsions: 1` | 5,799,004 | 13 s |
| open and reusable tickets | `AT_OWNER, ticket_kind: Open, tickets: 1, loads: 2, cancels: 1, exits: 1, expulsions: 1` | 10,122,839 | 26 s |
| handles inside values | `Nest, fetches: 1, sends: 1, expulsions: 2` | 21,258,890 | 34 s |
| carried handles | `AT_OWNER, carries: 1, sends: 2, fetches: 1, exits: 1, expulsions: 1` | 11,115,207 | 17 s |
| puts and backups | `Empty, puts: 1, early_timers: 1, drains: 1, tidying: true` | 54,712,079 | 110 s |
| both keepers cut off | `Nest, expulsions: 2, returns: 1` | 2,970,531 | 6 s |
| joins and drains | `AT_THIRD, drains: 1, tidying: true, sends: 1, expulsions: 1` | 12,393,442 | 95 s |
| links that resume | `sends: [2, 1], breaks: 2, half_writes: 1` | 3,366,409 | 20 s |
| membership and silence | `joined(3), ticks: 14, pauses: 1, pauses_before: 2` | 21,077,808 | 46 s |

Six ran again on 12 threads, after [the latest cures](bugs.md#what-a-second-reader-found-in-those-cures), and found nothing. The rest did not.

| start and bounds | states | time |
| --- | ---: | ---: |
| `AT_THIRD, tickets: 1, loads: 2, cancels: 1, expulsions: 1` | 6,026,908 | 8 s |
| `Nest, fetches: 1, sends: 1, expulsions: 2` | 25,296,543 | 43 s |
| `AT_OWNER, carries: 1, sends: 2, fetches: 1, exits: 1, expulsions: 1` | 11,115,207 | 21 s |
| `InOpenTicket, expulsions: 2, returns: 1, loads: 1` | 15,178,673 | 22 s |
| `Nest, expulsions: 2, returns: 1` | 21,838,119 | 41 s |
| `AT_THIRD, drains: 1, tidying: true, sends: 1, expulsions: 1` | 12,393,638 | 22 s |

Several other searches were stopped unfinished, and so prove nothing. Among them were a nest
with a drain, a nest with two expulsions, a return and a fetch, and reusable tickets with a return.

## What each missing rule leads to

Each `Flaw` of the protocol is given to a small check that the real code passes, and must make it fail.
All 23 do. The two flaws of the daemon are not the protocol's, and `moorings check` catches them.

| flaw | the counter-example |
| --- | --- |
| `SplitBatch` | A worker passes its handle to another on the same node. The delete empties the list before the add. |
| `NoHoldInTransit` | The owner's worker sends and drops. The value is freed before the message arrives. |
| `CoverOnArrival` | A handle is relayed twice. Both handoffs are covered, and the sender's delete goes, before any add. |
| `NoCutOff` | The owner is expelled, and the new one frees. The old owner's worker then sends its handle. |
| `NoCatchUp` | A new backup gets the inventory before the view, ignores it, and never gets the value. |
| `NoStandIn` | An unlisted forwarder is expelled. Its sender lets go, and its own message arrives at a node that is behind. |
| `NoBarrier` | A listed holder is expelled and struck at once. Its message arrives at a node that is behind. |
| `FreeWhileRebuilding` | The new owner's own worker drops before another holder has reported. |
| `DeadWorkerHolds` | A worker exits, and its value is kept for ever. |
| `SavedWithoutBackup` | A put returns with one copy. |
| `NoReconcile` | A `Free` crosses a change of keepers, and the backup keeps the value for ever. |
| `NoOffer` | Both keepers are expelled and one returns, but the value does not. |
| `DrainEarly` | The draining keeper goes before the new one has pulled, which leaves one copy. |
| `TicketWithoutBackup` | The owner confirms a ticket and is expelled. The new owner frees the value. |
| `SpendBeforeListed` | The ticket is spent, and its maker drops, before the loader's add arrives. |
| `ContentsNotHeld` | A worker puts a handle inside a value and drops it. The inner value is freed. |
| `CarriedWithoutBytes` | A worker is given a carried handle whose bytes are on another host. |
| `ForgetWhenSent` | A frame is lost with its connection, and the next connection starts after it. |
| `AcceptDuplicates` | A connection breaks before the acknowledgement, and a message is delivered twice. |
| `CountOwnPause` | The first host to reach the registry after an outage expels the other. |
| `ExpelInMinority` | Two of three hosts pause, and the third expels one. |

`SplitBatch` went unnoticed at first. It needs two holders on one node, and every node had one worker.
`NoCatchUp` shows first as a repair that never happens, and not as an early free.

## What the checks found

[bugs.md](bugs.md) has each in full. The search found a lease granted to an expelled node, and a valid
ticket called expired. Reading found a fetch that hung, and a check with four nodes now catches that too if
the fix is undone. A placement test found backups that never left their rack. None of these was an early free.

One finding is not mended. The check `AT_THIRD, drains: 1, tidying: true, ticket_kind: Reusable, tickets: 1,
loads: 1` fails, and is not in the suite. A draining owner frees a value, and is relieved before one of its
two backups hears. That one takes over, and a load of a *cancelled* ticket finds the value with one copy,
until the inventory restores the second. Mending it would make loads wait for repairs, so
`docs/protocol.md` lists it as a limit.

The simulator found two bugs that these checks did not. Both need a returning host together with more than
the bounds here allow.

## What is not covered

- More than four members, three handoffs or two expulsions in a run, which only [the walks](random-walks.md#campaigns) sample, and messages with several handles.
- Pulls take one step, so none ends after its source has been replaced. Range fetches are the daemon's.
- The three models are separate: no check has handles, broken connections and leases together.
- A run that goes round in a circle for ever would not be noticed, unless it is a timer or a redial.
- Time. Nothing here shows that memory is back within 15 s, and all clocks run at the same rate.
- Back-pressure and early flushes. Back-pressure has scripted tests.
- States are told apart by 64-bit hashes. In the largest check, the chance that two are confused is about
  1 in 12,000.

## The decoder

`crates/protocol/tests/wire.rs` gives `wire::decode` 100,000 cases a run: whole frames, cut ones, flipped
bits, random bytes, and random or mutated bodies with good checksums. A counting allocator holds it to 64
bytes of memory for each byte of input. The target in `fuzz/` ran 5,379,682 inputs in 121 s, with any
allocation over 1 MB counted as a failure, and found nothing. On the wire format of `560416b`, four processes
(`-jobs=4 -workers=4`) ran 15,643,280 inputs in 171 s. All four ended at the same 3,431 edges, and found nothing. A first try with `-fork=4`
counts for nothing: it reported no coverage, stalled after its first job, and still exited with success.
