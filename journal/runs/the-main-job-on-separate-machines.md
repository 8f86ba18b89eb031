---
topic: The exchange, and scale
summary: "The full load on sixty machines for two builds in turn, and stepping ranks on real links."
---

# The main job on separate machines

## The questions

**1. With a machine for each host, how far is the main job from its limit, where does its time go, and have the fixes since ac44cf98 cost it anything?**
On one machine the load overfills 32 cores, so its wait is the queue for a core. [The last run on sixty machines](where-the-time-goes.md) is of 4bd7be30, and no two builds with pushes have run there in turn.
The smallest cluster that answers it is the main job's own: 1,000 workers on 60 machines. Each has 4 cores, since the tunnels that link them take one.

**2. Do stepping ranks whose consumers change look on real links as they do on loopback?** There they take about twice as long as plain sockets, and most of that is hops between threads.
On a link whose round trip is 2 ms, what counts may be the number of trips in series. Four machines answer it, as `bound` has four hosts. Sixteen of the sixty stay for it, as four groups, so that no one machine decides the answer.
