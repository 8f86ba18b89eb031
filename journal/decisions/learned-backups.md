---
topic: The exchange, and scale
summary: "One transfer for a plain put, its bounds, and what it does to the odds of loss."
---

# Learned backups

## The problem

A plain put moved its bytes twice: to a backup, and then to the consumer. [`to=`](aimed-puts.md) makes that one transfer, but the targets are for programs that do not say it.
A trial that made the backup the host to which a worker had last sent a long value took 21 to 31% off the wait. It could not serve a rank with several neighbours, and had no bounds.

## What to learn from

| evidence | for | against |
| --- | --- | --- |
| Where the handle is sent | It needs no message. | Most handoffs are never fetched, so a coordinator that only passes handles on would get every backup. It misses tickets, MPI and relays, and it puts a look-up in every send. |
| The pulls that the owner serves | It needs no message. | Half of them go to the backup, and the protocol sees none. |
| A word in the holders' bookkeeping | It needs no write. | It comes up to 250 ms late, when a quick producer has made 200 more puts. |
| **A message from a host that must pull** | Chosen. It is sent only when a guess was missing or wrong, so a steady program sends none. | With random consumers each remote fetch has one more small frame. |

Only the last was built. A fetch that finds its bytes at home says nothing, and often never reaches the node. So silence bears a guess out, and a guess stands until some other host speaks.
If a program stops fetching altogether, its backups go on where they were. That is uneven, but bounded as below.

## Which put goes where

In `burst` one line of code makes all five puts of a step, and four have random sizes. So neither the call site nor the size tells them apart, and only their order does.
The owner keeps each worker's last 64 puts, and scores each period from 1 to 16. A pair of puts that one host fetched counts 1, and a pair that two did counts -3.
Short and long values are two series, so a tile is learned whatever the fields do.

A third of the puts on four hosts go to their consumer by luck, and then nobody speaks. So an unreported value counts 1 if its backup was the host in question, and otherwise -1.
All 256 rounds of four puts among four hosts are then right from the fifth step at the latest.

Unlike [fetching ahead](../superseded/fetching-ahead.md), a wrong guess moves no more bytes than no guess, since some host has to be the backup. So any positive score is enough to choose among the groups that exist.
A new group needs a score of 4, and a guess that has just proved right. Random consumers on 20 hosts opened none in 1,200 puts.

## The bounds

- **Racks, and slow, silent or laden hosts** come before a guess, as they do before `to=`. So does a host that has lately stalled, which `to=` ignores.
  When a neighbour falls silent, the puts that are under way wait for one hedge of about 100 ms, as for any backup, and later ones do not.
- **Room.** A host says that it is laden only when it is half full of backups, and a round trip late. So each owner also keeps to its part of a quarter of the consumer's store.
  With `Flaw::GuessBeyondShare`, a putter that keeps its values takes more than that, and the test notices.
- **A host that many feed is not learned.** Its link would take every feeder's put in turn, and a model's ranks would wait for that, where other backups let them go on at once.
  Only the consumer can see this in time, since all feeders ask for their groups in the same view. So it asks not to be guessed at once it takes in over three times what it puts, from more than four hosts.
- **Six neighbours** for each node, beyond its three ordinary backups. At first they were not given up while both hosts stayed.

## The odds of loss

With two copies, two deaths within the time of a repair lose something if some value is on just those two hosts. On 60 simulated hosts there are 1,770 pairs (`testing/sim/tests/learned_backups.rs`):

| each host's steady neighbours | pairs that lose something, without guesses | with, if only this step's values are held | with, if the first steps' are held too |
| --- | --- | --- | --- |
| 1 | 144 (8%) | 60 (3%) | 200 (11%) |
| 4, mutual | 144 (8%) | 120 (7%) | 260 (15%) |
| 10 | 144 (8%) | 425 (24%) | 466 (26%) |

The bound is nine pairs for each host, or 31% here: three times what it was. The expected amount that is lost does not change, since each value still has one fatal pair. Losses become likelier and smaller.
Neighbours in a grid are more likely than others to share a switch or a power supply, so `--rack` matters more than it did. Opening all those groups took one or two views.

### Neighbours that change

No open group is ever closed, and we feared that former neighbours would go on raising the odds. They do not: a pair is fatal only while it keeps a value, and a learned group that nobody guesses at gets none while the ordinary ones work.
The harm was another. A node whose six places were taken never learned the next program's neighbours, whose values then moved twice for good.
Now a neighbour makes way once it has been unused for a minute *and* keeps none of the node's bytes, so the bound on pairs stands. In the simulator a host that changed all six had six fatal pairs before and after.
The old group stays open and empty, so a node stops replacing at half of its aimed groups: 32 neighbours on up to 64 hosts, and none beyond the six from about 300. Closing groups would lift that, and was not built.

## What it gained

`moorings bench burst --duration 5` with 512 ranks, on 32 idle cores (AMD EPYC), the commit before and the commit after in turn:

| | before | after |
| --- | --- | --- |
| p99, ms | 175, 157, 155 | 122, 136, 123 |
| the nodes' CPU in a step, s | 1.89, 1.85, 1.81 | 1.26, 1.27, 1.22 |
| the workers', s | 1.79, 1.73, 1.72 | 1.49, 1.62, 1.55 |

Two transfers on sockets took 70 ms, timed once. So the ratio fell from 2.3 to 1.8, and **the target of 1.5 is missed.** The fourth step is the first that is quick.

One exchange at a time (`bench/compare/ratios.py`), on four cores of a busy machine, in ms. One build ran with and without guesses, and it already [pushed values with their first message](fewer-hops.md).

| | 1 MB | 16 MB | 256 MB |
| --- | --- | --- | --- |
| one socket | 0.35, 0.30, 0.35 | 4.9, 4.4, 4.8 | 85, 80, 89 |
| MPI over TCP | 0.27, 0.23, 0.27 | 4.4, 3.8, 4.4 | 80, 69, 81 |
| ADIOS2's SST | 0.56, 0.61, 0.62 | 9.4, 8.7, 8.9 | 357, 339, 344 |
| without guesses | 2.07, 1.70, 1.49 | 10.7, 9.9, 10.0 | 111, 115, 118 |
| with guesses | 1.13, 1.19, 1.27 | 6.7, 5.8, 6.0 | 62, 76, 65 |
| target | 2.5 of a socket, and under SST | 0.6 of MPI | 0.5 of MPI |
| reached | 3.4, and 2.0 of SST | 1.4 | 0.8 |

Guesses take 30 to 45% off, and **all three targets are missed** there. Four cores leave the stripes no room to run side by side, so the last two columns need timing on more.
The run on 32 cores gave no figure for them, since that machine had no `mpirun`.

## What it costs

On the same four cores, without guesses and then with, in turn:

| | without | with |
| --- | --- | --- |
| `burst` with new neighbours in each step, 64 ranks and a 16 KB tile: the nodes' µs for an exchange | 259, 280, 270 | 267, 294, 336 |
| the workers' µs, which only show the noise | 345, 359, 339 | 334, 369, 412 |
| steady `burst` with `--encrypt-values`: p50 in ms | 85, 77 | 58, 69 |
| `counts` with 8 nodes and 40 workers: cores for a node | 0.151, 0.139 | 0.121, 0.138 |

Against the workers, the nodes lost about 3% with random consumers. Each put searched for a period again, since each had been reported. A full memory with no pattern is now searched at every 16th put. That was not timed.

## Many hosts feeding one

`bench/fan_in.py` has 16 hosts feed four ranks on one. On the 32 cores, in GB a second, one run each, before values were pushed:

| | sockets | plain | with `to=` |
| --- | --- | --- | --- |
| 1 MB | 8.2 | 2.7 | 5.6 |
| 16 MB | 11.2 | 6.0 | 8.1 |

The target is 3 GB a second, so **plain puts of 1 MB miss it.** Such a host is not learned, on purpose. We infer that each of its ranks waits out one pull after another, which a push with the message should hide.
That showed a fault in our first rule: a host that many fed said nothing at all, and pushes are earned by the same message. It now speaks, and asks not to be guessed at.
On four cores, where the feeders' own work is the limit, plain puts then had 72% of the rate of aimed ones, against 57% in an earlier build, in one run each. It has not been timed again on 32.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A plain put of 4 KB or more is placed by a **guess**. A host that must pull a value for a fetch tells the owner that it is `Fetching`. The owner remembers each worker's last 64 values of up to 32 KB,
and its last 64 longer ones, and looks in each series for a period of up to 16. The host that fetched a period ago becomes the backup, if it is as good as any other by the rules above, and is not shunned.
When a guess keeps proving right, the owner asks for an aimed group, for up to six hosts. No spare copy is sent on a guess, so a wrong one moves no extra bytes.
A guess may leave a host with no more of the owner's bytes than a quarter of that store, divided among the owners that use it. A host that takes in over three times what it puts, from more than four hosts, asks in that message not to be guessed at.

## The corners

These are too fine for the manual.

- A plain put moves its bytes once if its worker's values are fetched in a steady order, since the host that fetches then becomes the backup. That takes about four steps to learn, and works for up to six hosts beyond a node's three usual backups.
  It does not happen for a value under 4 KB, one that is read only in parts or by several hosts, or a consumer that is in the same rack, short of room, or fed by many hosts. Use `to=` for those.
