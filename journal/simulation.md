# The simulator

`crates/sim` runs a whole cluster of the real `Host` on one thread. Frames are really encoded, and
everything else (time, the network, the registry, the bytes of values) is drawn from a seed.

```
cargo run --release -p moorings-sim -- seeds --count 1000   # loads and faults, judged by the oracle
cargo run --release -p moorings-sim -- replay 17            # all that happens in one seed
cargo run --release -p moorings-sim -- load                 # Tidewater's load, and what it costs
```

## How it judges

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

Most failures were the oracle's own. `crates/sim/tests/failed_seeds.txt` has every failing seed with its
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

They went on to find [four bugs more](bugs.md#four-more-ways-to-lose-an-open-ticket---plots).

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

`load --faults` kills and pauses while the load goes on. [The result](../docs/performance.md#six-hundred-simulated-hosts-with-faults)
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
[a real loss](bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain). On `30f5ce4`, which mends it, none failed.
The output for both commits is in [`bench/results/machines`](../bench/results/machines).

Earlier, with the same options, seeds 100,000 to 139,999 passed on `fe862d5`. **Of the next 20,000, on `41b3158`, seed 145540
failed**: a leak after three losses, since mended. [Bugs](bugs.md) has them all, and [the audit](audit.md#separate-machines-and-the-simulator) the last campaigns.

The 600 hosts with faults also passed on `fe862d5`, with `--seed 1 --values 10000 --handoffs-per-s 50000 --puts-per-s 150`. The slowest free took 515 ms.
