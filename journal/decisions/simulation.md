---
topic: Knowing that it works
summary: "A whole cluster from a seed, and its oracle."
---

# The simulator

`testing/sim` runs a whole cluster of the real `Host` on one thread. Frames are really encoded, and
everything else (time, the network, the registry, the bytes of values) is drawn from a seed.

```
cargo run --release -p moorings-sim -- seeds --count 1000   # loads and faults, judged by the oracle
cargo run --release -p moorings-sim -- replay 17            # all that happens in one seed
cargo run --release -p moorings-sim -- load                 # Tidewater's load, and what it costs
```

## Under the in-sync rules

The oracle must share no logic with the protocol, so it does not count references. It **traces** them from the workers' own handles, the mail
and the tickets, as a garbage collector would, and finds the nests for itself. It then checks one statement, which has no exceptions (`oracle/keeping.rs`):

1. Every keeper that is alive has the bytes of every saved value that is held, and every open ticket that was made and not ended. It has no ticket that has ended.
2. A saved value is lost only if all its keepers died, and then for good.
3. Only a death or an expulsion leaves a group with fewer keepers.

The keepers are those of the registry's latest view, even if they have not heard of it or are expelled. So a flaw shows when a copy is first missing,
with no need for the deaths that would make it matter. A keeper that an operator calls dead counts as dead for 2 and 3.
It also checks the cause of every error, promise 5, and that at rest every group is whole and every table empty.

Safety does not depend on who is thought silent, so random faults can't judge those verdicts: `SeizeAlone` passed all 900 seeds that had only those.
`--steady` therefore holds one fault for 20 or 90 s: a pause, a crash, a host cut from all or from one (either way or both), or any tangle of cuts.
A silent keeper must be replaced within 5 s, plus the time to copy and to write the views, and calls between the others may wait no longer.
Nobody else may lose a group, except in a tangle. After 12 s and the same allowance, no group may change at all.

All 31 flaws of the protocol are caught, and two in the simulated client. `AnswerBeforeInventory` passed 1,200 seeds, and needed a plot of its own.
`ReusePinned` and `NeverExpel` are the daemon's. [The changed rules and tests](../runs/test-changes-recovery.md#the-simulator) have had a second reader.

### What it found

None broke statement 1. Each has a seed in `failed_seeds.txt` or a scripted test.

| bug | the rule now |
| --- | --- |
| One view promoted a newcomer in place of a healthy keeper, and then struck it as dead. With one copy that loses the group. | Steps come last in a view, so an expulsion voids them. |
| A put waited for ever when every other host was being drained. The model found that too. | It fails if no attempt can be saved and no group can be opened. |
| A put whose backup was called dead never tried another group. | It tries again whenever its group can't save it. |
| For 250 ms after a paused owner woke, its backups took over each group that it opened. One put of 2 GB made eleven attempts. | An acknowledgement ends a doubt at once. |
| `moorings cancel` found no ticket, among hosts that had been cut off since before its maker joined. | A round counts only if its view knows the maker. |

Views are written one at a time, and each owner writes its own. So repair is slower far from the registry: at 27 ms each way, seven hosts took 5.4 s over one silence.

### The campaign

On the protocol and simulator of `51356e6`, with `cargo run --profile test -p moorings-sim -- seeds` and these options. It took six minutes on 13 cores of a busy machine.

| `--first` | `--count` | options | failed | faults | hosts expelled | groups lost to deaths | handoffs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200000 | 20000 | | 0 | 180,173 | 48,838 | 16,225 | 38.8 million |
| 220000 | 20000 | `--ambush --plots` | 0 | 270,095 | 108,937 | 49,296 | 11.2 million |
| 240000 | 20000 | `--losses --actions 1000` | 0 | 81,569 | 143,950 | 17,909 | 1.4 million |
| 260000 | 20000 | `--steady --actions 1000` | 0 | 200,713 | 52,315 | 15,988 | 8.5 million |
| 280000 | 20000 | `--ambush --plots --losses --steady` | 0 | 235,238 | 108,436 | 43,795 | 12.6 million |
| 300000 | 1000 | `--actions 120000 --ambush` | 0 | 14,708 | 3,346 | 2,253 | 29.9 million |

The campaign before it ran seeds 100,000 to 119,999 in each of the first five mixes, on `2be976b`. **Seed 117108 failed**, with the last bug above.

### The last campaign

With [a bound on storms](../runs/bugs.md#two-from-the-audit-of-the-second-round), and with aimed puts, tight stores and damaged copies. The 99,000 seeds that finished on 22be111 [found two bugs](../runs/bugs.md#from-100000-more-seeds). These are fresh ones, on b2c8ffc, which has both fixes:

| `--first`, 12,000 each | options | failed | faults | hosts expelled | groups lost to deaths |
| --- | --- | --- | --- | --- | --- |
| 2000000 | | 0 | 107,604 | 29,509 | 9,783 |
| 2012000 | `--ambush --plots` | 0 | 161,887 | 65,260 | 29,174 |
| 2024000 | `--losses --actions 1000` | 0 | 48,576 | 85,298 | 10,779 |
| 2036000 | `--steady --actions 1000` | 0 | 119,450 | 34,068 | 9,737 |
| 2048000 | `--ambush --plots --losses --steady` | 0 | 139,395 | 65,974 | 25,395 |
| 2060000 | `--aimed --ambush --actions 1500` | 0 | 281,106 | 73,037 | 52,098 |
| 2072000 | `--aimed --tight --actions 1500` | **1** | 193,848 | 60,535 | 26,498 |
| 2084000 | `--damage --plots --losses --actions 1500` | 0 | 54,281 | 66,917 | 11,177 |
| 2096000 | `--aimed --damage --actions 1500` | 0 | 193,804 | 60,876 | 25,139 |

Seed 2076476 was the oracle's mistake. An expelled host kept its copies, as it must while it is away, and it was away because a partition had four of the six members on its other side.
The oracle counted only that side as troubled. It now excuses a host that is no member and is cut off from most members, and nobody else.

### Six hundred hosts again

The commands of [the first run](#ten-times-the-cluster), just after the port. The larger took 21 minutes of one core.

| for each host, each second | 60 hosts | 600 hosts | |
| --- | --- | --- | --- |
| bookkeeping messages | 303 | 2,441 | 4 for each peer, as before |
| bookkeeping bytes | 46 kB | 118 kB | about 38 kB, and 130 bytes for each peer; it was 100 |
| p99 from last drop to free | 443 ms | 483 ms | |

With `--hosts 600 --workers 10000 --seconds 1 --faults`, 500 workers crashed, 3 hosts died and 3 paused. Nothing was freed early, and the slowest free took 527 ms once it was due.
The messages about who is doubted were not counted. Each change of a host's doubts goes to every peer, so one silence should cost about 360,000.

### What it does not see

- A store is full for a time, not by its contents, so `Settings::capacity` and the repair that pulls a fetched copy again are not simulated.
- With three copies, a group that is opened while a host is silent may have two keepers from the start. Statement 3 is about groups that shrink.
- A host that already has a lost value's bytes still serves its own fetches. What is final is the group's loss.
- It has at most seven hosts, and clocks that differ but run at the same rate.

The rest of this page is of the design before, with witnesses.

## How it judged

The oracle must share no logic with the protocol, so it does not count references. It **traces** them from
the workers, the mail and the tickets, as a garbage collector would. It traces what *must* be alive whenever a
keeper discards a copy, and what *may* be alive twice a simulated second. It checks every handle as a worker
gains it, and every error and expulsion against the faults that were injected.

It asks the protocol one thing: whether an owner says that a repair is over. It then looks for the copies
itself, and from then on holds the value to promise 1 again.

It excuses errors for a value that lost a second keeper before it was repaired, and for the values inside
it. It excuses a late free only if a silent host once kept, held or was sent the value, if the value
awaits the clean-up after a lost or drained host while another is silent, or if the whole network or the
registry is failing.

Each seed leaves out many kinds of action and fault altogether. `--ambush` adds faults within a few round
trips of a change of view.

## Whether it would notice

Each of the 23 rules that can be switched off is caught. Of the first 600 seeds, the easiest
(`NoHoldInTransit`) failed 598, and the hardest (`NoReconcile` and `TicketWithoutBackup`) failed 6 each.

It found three bugs, which are in `bugs.md`. Each took from thousands to tens of thousands of seeds. It did
not find those that the model checks found in the same code, so neither replaces the other.

Most failures were the oracle's own. `testing/sim/tests/failed_seeds.txt` has every failing seed with its
reason. A seed replays only on the code that it ran on, since any change moves the random draws. So each
bug also has a scripted test.

It does not simulate the daemon, shared memory, or a limit on a host's bandwidth or processor.

## Plots

Chance seldom puts a container in nothing but an open ticket and then cuts off exactly its two keepers. `--plots` adds three
such sequences to a seed, with drawn times and the usual faults on top. They assert nothing themselves. It is an option of its own
so that the older seeds keep their draws. On `2037067`, the last code with all three faults, and with the tightened oracle:

| | seeds that fail, of 1,000 |
| --- | --- |
| no plots, with `--ambush` | 3 |
| only: both keepers of a container in an open ticket are expelled, and one returns | 462 |
| only: a host that once saw a container is silent when it is dropped | 170 |
| only: a ticket ends on a lone host, which then crashes | 34, of which 26 are late frees |
| all three | 277 |

They went on to find [four bugs more](../runs/bugs.md#four-more-ways-to-lose-an-open-ticket---plots).

## A hundred million handoffs

A handoff counts as sole if it moves the only handle to a value, and its sender drops at once.

```
$ cargo run --release -p moorings-sim -- seeds --count 10000 --actions 120000 --ambush
10000 seeds, 0 failed, in 573s: Report { puts: 65912547, handoffs: 261551315, sole_handoffs: 122309925, faults: 116866, nodes_expelled: 25959, simulated: 1220345.93272387s }
```

That is about 60 minutes of one core; it had 12, on a busy machine. It ran with the fixes up to dfe0754. The
three runs before it failed: two were stopped early, with 3 and 7 failing seeds, and the third had 1 in 10,000.

## Chains and nests

From the last drop until no host has any bytes, with a latency of 0.15 to 0.3 ms:

| hosts | 2 | 3 | 8 | 60 | 200 |
| --- | --- | --- | --- | --- | --- |
| a chain of 10,000 hops | 393 ms | 342 ms | 428 ms | 486 ms | 544 ms |
| a nest 100 deep | 296 ms | 588 ms | 819 ms | 587 ms | |

## Ten times the cluster

Each host has the same load in both runs: 17 workers, 50,000 handles and 3,333 handoffs a second.

| for each host, each second | 60 hosts | 600 hosts | |
| --- | --- | --- | --- |
| bookkeeping messages | 295 | 2,434 | 4 for each peer, and 40 to 60 more |
| bookkeeping bytes | 43 kB | 96 kB | about 38 kB, and 100 bytes for each peer |
| leases read from the registry | 60 | 600 | 1 for each peer |
| p99 from last drop to free | 452 ms | 484 ms | |

So a host's work is its own traffic plus a small constant for each peer. Nothing was freed early, every
fetch was right, and every table was empty at the end. That run had no faults: it counts holders, because
the oracle is too slow for 30 million handles. The seeds with faults have up to 7 hosts.

What would break next, in order:

1. **The registry.** Every node reads every lease every second: 360,000 a second at 600 hosts, against
   3,600. A few nodes should watch each lease, not all.
2. **Batching.** At 600 hosts a batch serves 1.4 handoffs, so a handoff costs 0.73 messages, not 0.088.
   To keep 0.1 the window would have to be about 2 s, or batches would have to be relayed by rack.
3. **Expulsions.** Each has every member report to every other: 360,000 messages, and any one silent host
   delays the clean-up. This is reasoned, not measured.

The 600-host run took 24 minutes of one core and 5.9 GB. Both runs predate the three fixes.

```
$ moorings-sim load --seconds 5
200934 handoffs, 473 puts and 460 fetches a second for 5 s; 2993956 live handles
bookkeeping: 0.0881 messages and 13.0 bytes a handoff
last drop to free, all: p50 239, p99 452, max 496 ms
last drop to free, over 64 MB: p50 238, p99 440, max 486 ms
held late: 58.4 GB on average
a host, each second: 295 messages (busiest 443), 43 kB (busiest 45), 60 leases read, 34.0 ms of the simulator's time

$ moorings-sim load --hosts 600 --workers 10000 --values 300000 --handoffs-per-s 2000000 --puts-per-s 4600 --seconds 3
1997240 handoffs, 4567 puts and 4653 fetches a second for 3 s; 29949803 live handles
bookkeeping: 0.7311 messages and 28.8 bytes a handoff
last drop to free, all: p50 265, p99 484, max 615 ms
last drop to free, over 64 MB: p50 262, p99 485, max 615 ms
held late: 678.1 GB on average
a host, each second: 2434 messages (busiest 3541), 96 kB (busiest 122), 600 leases read, 138.4 ms of the simulator's time
```

### With faults

`load --faults` kills and pauses while the load goes on. [The result](../runs/first-round-figures.md#six-hundred-simulated-hosts-with-faults)
is for a tenth of the load above, which by its rate would have taken about an hour. A value may wait only for a silent host that held
it, stored it or was sent it from a second before the faults on. Counting holders is a weaker judge than the oracle. On 40 hosts it caught
`DeadWorkerHolds` and `NoHoldInTransit`, but not `FreeWhileRebuilding`, presumably because a value with 20 holders is on some early report.

## The campaign on later code

The same command, after witnesses, gaps and longer ids were added. Each change to the frames moves the seeds' draws.

| commit | sole handoffs | seeds that failed, of 10,000 |
| --- | --- | --- |
| 6ad4143 | stopped near its end | 6655 (lost tickets, since mended) and 8177 |
| 20f14e0 | 126.4 million | 404 (lost tickets, since mended), 7832 and 8177 |
| dcb944b | 126.4 million | 7832 and 8177 |
| fe862d5, with the tightened oracle | 129.0 million | none |
| 1ced004 | 129.1 million, with 126,439 faults | none |
| 30f5ce4 | 128.9 million, with 126,480 faults | none |

Seeds 0 to 99,999 with `--ambush --plots` and 5,000 actions have 1.07 million faults. On `1ced004`, **seed 85231 failed**, and it was
[a real loss](../runs/bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain). On `30f5ce4`, which mends it, none failed.
The output for both commits is in [`bench/results/machines`](../../bench/results/machines).

Earlier, with the same options, seeds 100,000 to 139,999 passed on `fe862d5`. **Of the next 20,000, on `41b3158`, seed 145540
failed**: a leak after three losses, since mended. [Bugs](../runs/bugs.md) has them all, and [the audit](../runs/audit.md#separate-machines-and-the-simulator) the last campaigns.

The 600 hosts with faults also passed on `fe862d5`, with `--seed 1 --values 10000 --handoffs-per-s 50000 --puts-per-s 150`. The slowest free took 515 ms.

## The campaign after the fixes

Each row begins at `--first 3000000`, which makes 20,500 runs. They were made on `cbf0a79`, and again with the mend below and the new checks of [bug 59](../bugs/059-stranded-worker-keeps-its-handles.md) and [bug 108](../bugs/108-most-hosts-dead.md).

| options | seeds | failed on `cbf0a79` | failed afterwards |
| --- | --- | --- | --- |
| none | 5,000 | none | none |
| `--ambush --plots` | 4,000 | none | none |
| `--losses --actions 1000` | 2,500 | none | none |
| `--steady --actions 1000` | 2,500 | none | none |
| `--ambush --plots --losses --steady` | 2,500 | none | none |
| `--aimed --tight --actions 1500` | 1,000 | 3000927 | none |
| `--damage --ambush --actions 1500` | 1,000 | none | none |
| `--relics` | 500 | none | none |
| `--laggards --aimed --ambush --actions 1500` | 1,000 | none | none |
| `--laggards` | 500 | none | none |

Seed 3000927 opened [twins of a short group](../bugs/014-sizing-rule.md) again and again, which is mended.
Outside the campaign, seed 2680 of `--ambush` failed by [a late free](../bugs/035-failed-load-spends-ticket.md), since mended.

## Forty thousand more

Two sets of 20,000 fresh seeds, in eleven mixes: those above, with `--damage --plots --losses --actions 1500` added. The first ran on `058d345`, and again with the mends of bugs 326 and 327.
The second ran with that of bug 329 too, before and after `2c4edb4`.

| `--first` | options | seeds that failed | on `21477b5` |
| --- | --- | --- | --- |
| 4000000 | `--ambush --plots` | 4002435 | passes |
| 4000000 | `--steady --actions 1000` | 4000942 | **fails** |
| 4100000 | `--ambush --plots` | 4101099, 4101658 | pass |
| 4100000 | `--laggards --aimed --ambush --actions 1500` | 4100378 | passes |
| 4100000 | `--aimed --tight --actions 1500` | 4100301 | **fails** |

None lost a value or gave a wrong answer. The four that now pass revoked the lease of a paused host that had been stranded earlier, which is [mended](../bugs/059-stranded-worker-keeps-its-handles.md).
The other two are the oracle's mistakes, as a second reader found from their replays. The oracle has not been changed, so they still fail.

- In 4000942, a tangle cut a host off from four of seven members for 30 s, and the three that answered the revoker all doubted it. So it was stranded, in the view that the revoker had.
  The revocation landed 2 ms after one of those four had been expelled, and the oracle counted three of six. It allows for a join that overtakes a revocation, but not for an expulsion.
  Hosts on both sides of that tangle were revoked, each of them cut off from most members.
- In 4100301, a host woke from a pause to 6,200 `NoRoom` messages, some of them sent twice. Of the 5,134 messages that it sent in 5 s, 4,259 were bare acknowledgements to that peer, all as it woke. They caused no further messages.
  That seed has no window, so acknowledgements are not batched, and the simulated driver refuses at every try, unlike the daemon.
  The bound allows one acknowledgement for each refusal, but only in the 5 s in which that was made. Most of these were older.

`--aimed --tight` took 134 s for the first set and 30 s for the second. Why is not known.
