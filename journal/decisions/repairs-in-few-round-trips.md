---
topic: The replicated log
summary: "A wait that was blamed on elections, and bundles of short values."
---

# Repairs in few round trips

## The problem

`test_every_promise_holds[leaders-lost]` failed in two runs of four. A load of a ticket took 5.7 or 6.4 s, and ended after its group's repair was due.
Nothing was lost. The test, its seed and its judge are unchanged.

The first guess was that the election was slow. It was wrong: the record has a new leader 1.6 s after the kill. The dead leader owned a group of 39 values,
and 2 s after its death the group's backup got a delay of 300 ms a round trip. The repair was due after 7.3 s, and took 8.0. From the code, it needed:

| step | before | now |
| --- | --- | --- |
| the new leader gathers renewals, and always for the full time, since it waits for the dead one | 750 ms | 6 ms (median of 50 simulated elections, at most 71) |
| a view for the take-over, and one for the newcomer | 2 round trips | 1 |
| the inventory, and its answer | 1 | 1 |
| dialling five more connections | 2 | 0, or 2 if there is none |
| 39 values | 7 or more, since fetches share the connections | 1 |
| a view for the promotion, its inventory, and the load's answer | 2.5 | 2.5 |

With an arbiter the check does not delay the log's traffic, which is why only five voters failed.

## Options

- **Answer a load without the repair.** Rejected. The old owner may have freed the value, and may own the group again.
- **More pulls at once.** Each needs a connection, so two more round trips, and they would keep fetches waiting. Not built.
- **Bundles.** Chosen. Up to 256 requests or 16 MB go at once on one connection, to the group's owner. The source needs no change, since it answers one request
  after another. A bundle has none of a pull's ways round a sick host. So after 1.5 s or any error it gives back what it has not got, and that queue of repairs goes one by one as before.
- **End the gathering early if someone doubts each missing node.** Rejected: after an election, one side of a partial cut could then depose the other.
- **End it without the last leader,** if the new one has not heard that for a second. Chosen. Most voters have just missed it too.
- **`Step::Succeed`,** a take-over that names its newcomer. Chosen.

## Result

The checker's load ran on six hosts with five voters. Every 20 s the leader was killed, and a random host was delayed from about then for 6 s.
The old build broke the promise in one of 12 kills, and had a lookup of 5.3 s in another. The new one broke it in none of 18, with no load or lookup over 5 s.
Its last repair ended 1.2 to 3.7 s after the kill. The three changes were not timed apart on real nodes.

## A second cause, in lookups

The same test then failed with a lookup of 5.4 s, beside no fault but the delay. The name was replaced about every 0.7 s, and a lookup takes four to six round trips.
A reader asked for old editions to linger only after it had been outrun twice, and then only for as long as its second try had taken. It now asks as soon as
its read of the log has taken 100 ms, or it has been outrun once, and for long enough to finish. In the same records publishes took up to 3.6 s, so they have less slack than lookups now do.
