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

## The rules in detail

[The manual](../../docs/internals/log.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

If most voters are gone for good, a recovery begins a new **generation** of the log. Every packet names its cluster, and its last eight generations with where each forked. It names more, up to 4,096, for a node that is further behind. The node that runs the recovery:

1. Asks every member, absent keeper and arbiter for 3 s. It refuses, and changes nothing, if there is a leader, a node named in `--without` answers, no node that the table names is left, or going on is neither safe nor forced.
2. **Seals** them. A sealed voter never votes again under that id. A sealed node takes no more entries from those that were found dead, nor from any node without a leader. A later attempt overrides an earlier one, and must hear from whoever made that.
3. Catches up with the longest applied log.
4. If the sealed voters meet every majority of each voter set that is in force or pending, and whoever sealed them before answers, the recovery is **whole**, and it adopts the rest of their most up-to-date log. Otherwise it adopts nothing more, since that might contradict what a follower has applied.
5. Begins the generation as its only voter. The leader then picks others as usual.

A recovery is **safe** if everyone answers or is proven dead. It is also safe if it is whole, and the voters that do neither are fewer than half of each set. Nobody else can then go on, or has applied an entry that is lost.
With `--force`, those that `--without` names count as dead. A host that joined in lost entries is in no table, so each voter keeps the last 16 members in a file, and its successor has them asked too.

A whole recovery loses nothing, and needs only the voters. A voter with no leader tries one each second. That goes ahead only if no election could, and every voter answers or is proven dead:
another process answers from the same port of the same machine, since the same boot. So one of two hosts goes on once the other is restarted.
A recovery is never safe or whole once its node has heard of a later generation. Voters call every second on those that a recovery left out, and one that nobody asked for waits 1.75 s after a proof of death, so that such a call can come.
An answer to a survey also tells of one, if its sender knows of it, or its predecessor did: a file beside the socket has the generations in which voters were left behind.
If an attempt is interrupted and the voters return, the leader gives those that were sealed new ids, or else they recover by themselves.

Any other recovery loses only entries that no survivor had applied, and skips the ids that those may have given out. Unless every host answered, a program may have heard of them, so the table is **in doubt** until `moorings recover --accept`.
A node that was left out follows the new generation if it had applied nothing beyond the fork. Generations that are not on one line refuse each other.

## The corners

These are too fine for the manual.

- [`recover`](../../docs/operations/recovery.md) is refused if the log has a leader, or if a node that you name answers. It needs no answer from a silent host if half of the voters answer, and fewer than half are unaccounted for. It can be interrupted and run again.
  A frozen node may have nothing that the cluster lacks, since it judges by groups and not by values. One that does not freeze joins again about 3 s late.
  A node leaves notes for the next at its address, beside its socket and in its `--state-directory`. `.recovered` keeps a voter that was left out from making a second cluster, `.cluster` keeps the node out of an earlier cluster, and `.members` names the hosts that a recovery must wait for.
