---
topic: Knowing that it works
summary: "Longer histories through the same model, which found what the simulator could not."
---

# Random walks through the model

The figures here are from the design with witnesses. [Model checking](model-checking.md) has those for the in-sync rules.

Nearly every campaign of the simulator had found one more fault among nests, open tickets and two losses, at about one seed in 100,000. Two more were
known from reading, and no seed hit them. So the simulator was a poor way to look there.

| way to look | what it can do | the bug with two joiners |
| --- | --- | --- |
| The simulator | Anything, with real timing. But its network is plausible: a link seldom lags behind an expulsion while its neighbours run. | Not in 100,000 aimed seeds |
| A full search | Every order, of five or six events | Had not ended after 100 s on 16 threads |
| **Random walks through the same model** | Any order, of dozens of events | Found in 2.4 s, and shortened to 14 steps |

A walk has no clock. Each link, each node's views and each pair's pulls get a speed, from a range of a million to one, which is drawn again about every 50 steps.
So one link stands still through a whole failover as a matter of course. A failing walk is shortened by leaving out one step at a time.

Within ten minutes the walks had found [five more bugs](../runs/bugs.md#what-the-first-random-walks-found), and [two faults of the oracle](../runs/test-changes.md#two-things-that-the-models-oracle-demanded-and-nothing-promises).

**A wrong guess.** We had planned to replace witnesses and gaps with a third keeper, thinking that the design was what kept failing. Four of those five bugs had one
other cause: a late load's own add can bring a freed value back.

They do not replace the searches. 3,000 of the first walks did not notice that rule 5 was left out, which the smallest search does.

## How good they are

We gave each flaw to 3,000 walks from a nest among three nodes, with everything allowed and two hosts lost, and counted the walks that failed. Then we changed three things.
Each walk has its own **tastes**, which make some kinds of step up to a thousand times likelier than others. A worker usually drops what it has just handed on. And most walks keep the last handle until nothing else is left to do.

| flaw | first walks | now |
| --- | ---: | ---: |
| `CoverOnArrival` | 6 | 107 |
| `NoWitness` | 1 | 5 |
| `NoTicketWitness` | 0 | 3 |
| `NoStandIn`, `NoTicketsBack` | 0 each | 1 each |
| `SplitBatch` | 5 | 6 |
| `NoBarrier` | 13 | 4 |
| `EndNotRecorded` | 1 | 0 |
| `NoBriefing` | 0 | 0, and 1 from a pair |
| `NoReconcile`, `NoOffer`, `SpendBeforeListed` | 31 to 43 | 23 to 59 |
| seven others | 138 to 1,229 | 131 to 1,206 |

Three more flaws fail before the walk begins. So the gain is large for one flaw, and elsewhere within the noise or a loss. We had guessed that early drops were the whole trouble.
But eleven other settings of the tastes, the speeds and the eagerness all left `NoStandIn` at 0 to 2. It needs about seven particular steps in order, and each further kind of step dilutes them.
A narrow budget does far more: with only sends and one expulsion, it is caught in a fraction of a second. The suite has that walk too. **A clean campaign is therefore weak evidence** about any bug as deep as these.

The other gain was speed. A search remembers what each node does with each input, and a walk seldom meets the same node twice. Forgetting every 50 steps took 3,000 walks from 3.3 s, under a profiler, to 1.1 s on 12 threads.

## Campaigns

Each had fresh seeds, and ten or twelve starts and budgets: nests, a pair with two drains, three and four nodes with all their groups, every kind of ticket, backups off with one loss, and three losses.

| on | walks | failures |
| --- | ---: | --- |
| the cures of the first walks | 720,000 | 1: a half-cancelled container |
| with that and [the bugs found by reading](../runs/bugs.md#what-a-second-reader-found-in-those-cures) mended | 715,000 | 2: a way round that cure, and a drained owner's late free |
| with those mended | 630,000, of 118 million steps, in 206 s on 12 threads | none |

At about one bug in 500,000 walks, the last line does not show that none is left. The suite's own walks take about 45 s on 12 cores.

With backups off and *two* losses, 3 walks in 10,000 fail. That is one loss more than anything is promised for, and the oracle does not allow for it: in two a ticket came back, and in one a spare copy was not offered.
With backups on, it also counts a drain as a third loss, which the promises do not. 50,000 walks from a nest in an open ticket passed without that excuse, but we have not removed it.
