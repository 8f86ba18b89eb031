---
topic: The exchange, and scale
summary: "Bound ranks on 8 and 32 hosts beside plain sockets, and 10,240 ranks that write one stream and lose a host."
---

# Two questions of scale

## The questions

**1. With a bound rank on every core, do a step's slowest exchange and the model's lost time grow faster than plain sockets' do, from 8 hosts to 32?**
A model waits for its slowest rank, so the pauses that nodes cause may add up across hosts. One machine of 32 cores holds eight such hosts, and they share a kernel.
The smallest cluster that answers it has 32 machines of 4 cores. Its four quarters give the figure for 8 hosts, so that both sizes have the same slow machines.

**2. Can 10,240 ranks on 80 hosts write one stream, and lose a host at the peak, with no confirmed step lost and no wait among the other hosts over 1 s?**
A team's writer has run with 1,000 ranks at most, as threads. One machine has neither the process ids nor the cores for ten times that, and its loopback hides whatever rank 0 does once for each rank, in turn.
The question names its cluster: 80 machines. Each has 4 cores, as in [the run of `burst`](hundreds-of-machines.md), and each tile has 206 KB.

A step needs every rank, so no step of the old team can be confirmed after the loss. The words of the second question therefore mean this:

- A step is **confirmed** once any rank's `flush` has returned after it. It is **lost** unless every reader gets it, as it was first written, with every byte right. The readers stay two steps behind, so that they read some confirmed steps only after the loss.
- **The model goes on** as a new team of the ranks that are left, which takes over the lost tiles and opens a writer with `resume=True`. Its launcher may tell it to, or it may wait for the store's `PeerGone`, which comes with the expulsion. Both are timed.
- A **wait** is any call on a host that lasts: a `write`, the time until its step is confirmed, a reader's read of a confirmed step, and the opening of the new writer.

**A third, smaller question: do the promises hold for long values on lossy links, through a cut of power?** [Lent pages](checking-lent-pages.md) have met faults only on loopback and in namespaces, where both ends share a kernel and a killed node's connections are reset.
Six machines answer it, as in the check's default cluster.
