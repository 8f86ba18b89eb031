---
topic: The replicated log
summary: "Who begins a generation, what a seal stops, and a second recovery that wrongly called itself whole."
---

# Recovery: who begins a generation, and what a seal stops

With most voters gone, a new log must begin from what the survivors have. It must never begin twice,
and must not call itself whole unless it is.

## Which log

A prototype ran random Raft histories against every set of survivors. The most up-to-date log is right
only if the surviving voters meet every majority. Otherwise a voter's unapplied tail can contradict what
a follower has applied, so only applied entries are taken. The flaws `DropTail` and `AdoptAnyTail` each break one half of that, and each has a scene that catches it.

## Who begins

| Option | Verdict |
|---|---|
| The holder of the best log, told by the node that runs the command | The first design. It needs one more message, which can be late. Two attempts can pick two holders, and a whole attempt need not seal a holder that is no voter. |
| **The node that runs the command, once it has fetched that log** | Chosen. It catches up by the ordinary feed, and the tails come with the reports. |

Two attempts are kept apart by one rule: each node reports everyone who has sealed it, and those must
answer too. Any two attempts share a node, so the later one seals the earlier one's node, or finds that it has begun.
Of three attempts run up to 39 ms apart, exactly one began in each of 40 runs.

## What a seal stops

The design had a sealed node stop applying entries as well as voting. Then an attempt that was
interrupted would leave followers stuck for good, beside a leader whose existence makes `recover` refuse.
Only voting needs to stop. A sealed voter never votes again under that id, says that it is leaving, and is given a new
id by any leader that turns up. If none does, and all the voters answer, they make a whole recovery unasked.

The price comes only with a false `--without`: a node that goes on applying the old log may get ahead
of the fork, and is then left out.

## Proof of death

A joiner's hello from a voter's port is no proof: it may be a late packet from that voter's
*predecessor*. The proof is an answer, from another process with the same seat, to a question that was
asked after this node had learned of the voter.

## Entering a generation

A node that had applied the adopted tail, but not yet the entry that begins the generation, would serve
uncommitted entries under the old generation's name. So it takes all of them in one packet, or takes a snapshot.

## What went wrong

- **A voter that had resigned began no whole recovery**, on the guess that a stopping node should not become the only voter. Random seed 15
  left such a node beside its peer's successor, with no leader. Recovering and then handing over loses nothing, so the exception went.
- **A second recovery could call itself whole and lose confirmed names.** One node seals the voters, begins a generation, confirms a name as
  its only voter, and dies before anyone hears of it. The sealed voters still meet every majority of the *old* generation. No seed showed this.
  It came from asking why some seeds did show a generation with two children. A recovery is now whole only if every earlier sealer answers.
- **Two nodes each recovered one cluster** (seed 12379, the only failure in the next 14,500 seeds). Every node had been restarted. The
  successors had copied the table but never joined, so neither knew of the other, and the two attempts shared no node. A recovery now needs
  a survivor that the table names. With none, no value is left either.
- **The judge was wrong about the first seeds that showed two children.** In the two that were traced, every node of the first child had died, and the second was in doubt,
  which is all that any design can do. The judge now allows a second child only if it is in doubt and no node of the first lives.
