---
topic: Moving and keeping bytes
summary: "A record and a ticket that can't change in one step, a fence with no transaction, and restoring from the keepers."
---

# Published names

## The problem

An ensemble that restarted its members had to keep its checkpoints in one worker, whose death ended the run. An open ticket outlives every worker, but one load
spends it, and nobody can find it. So a name needs two things that can't change in one step: a record in the registry, and a hold at the keepers.
[The protocol](../../docs/internals/names-and-streams.md#published-names) has the steps. The options below were weighed on paper, and only the chosen ones were built: they differ in what can go wrong.

## Where the object lies

| option | verdict |
| --- | --- |
| In the record, sealed | A seal hides nothing, so etcd's readers, disks and backups would have every pickle. An array's dtype can be a pickle too. |
| In the record, encrypted | A lookup would need one load and no fetch. But etcd takes 1.5 MB at most, it would be written three times, and a restore could not bring it back. |
| **In a value** | Chosen. It is copied, repaired and encrypted as values are, at any size. The record is under 200 bytes. It costs a put, and two more round trips for a lookup. |

## Who finishes a change

| option | verdict |
| --- | --- |
| The worker | Workers die a hundred times more often than hosts, and each death would need a sweep. |
| Each keeper, by asking the registry whether its tickets are current | It heals anything, but one deleted record would free a checkpoint. |
| **The publisher's node, and a sweep if that is expelled** | Chosen. Nothing is ended unless a sealed record names it as a discard. |

The sweep is one list every 4 s by one node, always. Sweeping only after an expulsion would miss an intent that the expelled node writes later, since it still reaches the registry.

A record lists a ticket's groups and not its values, so it stays short for any nest. Ending a ticket therefore became a question to each group's owner.

## The fence

A worker that has lost its name must not publish. But its name and the published name are two keys, and it can be paused between checking one and swapping the other.

| option | verdict |
| --- | --- |
| A transaction on both keys | etcd has one. A directory does not, without a lock that a paused process could hold. |
| Whoever takes a name voids its old holder's intents | It needs a list of every published name in each of a thousand `connect`s. |
| **Whoever reads a name voids them** | Chosen. It costs one more read, and only while an intent stands. |

So a commit can still land just after the name was taken, if its call began before. But only if nobody has read or changed that published name meanwhile, so nobody can tell it from one that landed just before.

## A restored registry

| option | verdict |
| --- | --- |
| Names are lost, and their tickets stay | A checkpoint that was confirmed would be gone, and `NotFound` would start a month's run again. |
| Nodes remember the records that they wrote | A record would not outlive its publisher's host, and removed names would need tombstones. |
| The newest ticket that the keepers have | It may be half saved, or belong to a worker that was fenced. |
| **The newest edition that was confirmed to its keepers** | Chosen. It costs each publish one more mirrored message and one more read. |

## What the model found

`testing/model/src/published.rs` drives the real errands through every order of steps, with expulsions, swaps that land late, a name that is taken, and a restore.
It found four things that the tests on real processes had not, all around a restore.

1. A publisher whose attempt had been finished by a sweep ended its own ticket, if that was no longer current. But its successor might not be confirmed yet, and a restore then found no edition at all.
2. Our first mend, to leave any ticket that the record mentions, leaked: a restore had seen half of the ticket. The rule that covers both is that an edition is ended by its successor alone, and any other ticket by anybody.
3. A ticket that is saved across a restore is known only to its own node. If that dies too, it stays until a second restore. We left this, and it is in [the limits](#the-corners).
   It takes a keeper that answers the restore and not the publisher, and then a death. The check demands that the second restore frees it.
4. A restored record could equal one that had been lost, so that an intent which etcd had left unanswered landed long after its call. A restore now leaps over the lost revisions.
   The same can happen to a record that is absent, made and removed again. That intent holds nothing, is never committed, and goes when its node does.

| wishes after a first publish | faults | states |
| --- | --- | --- |
| publish, unpublish | an expulsion, an abandoned call | 437,628 |
| publish, unpublish | a swap with no answer | 338,574 |
| publish by name, publish | the name taken, a lookup, an expulsion | 3.4 million |
| publish, publish | a restore | 15 million |

The keepers in it are only a set. That they keep an open ticket through any faults is for the other checks to show. It does not restore during an unpublish, which may bring the name back.

## What it costs

`bench/published.py`: the median in milliseconds, with p99 in brackets, of three runs on four hosts. The machine had 32 cores and was very busy (load averages of 47 to 127),
and etcd had one member on its shared disk.

| | a directory | etcd |
| --- | --- | --- |
| put and publish | 6.0 (21); 3.4 (6.9); 3.6 (6.8) | 11 (21); 13 (32); 11 (20) |
| lookup and fetch | 0.4 (2.8); 0.7 (2.5); 0.5 (2.1) | 2.4 (8.5); 3.0 (6.7); 2.3 (4.5) |
| the same, while the name is replaced without a pause | 1.1 (7.8); 1.4 (6.5); 0.9 (4.3) | 2.3 (10); 2.8 (10); 3.3 (9.2) |
| publish 1,000 handles | 12 (49); 6.4 (18); 4.1 (7.8) | 16 (46); 8.8 (16); 14 (22) |
| look up 1,000 handles | 1.6 (13); 2.5 (9.0); 2.3 (4.9) | 3.0 (10); 3.8 (8.1); 4.6 (8.9) |
| list 2,000 names | 19 (25); 19 (27); 20 (26) | 7.2 (14); 7.4 (10); 12 (27) |

## What the checker found

`moorings check --published` found no wrong answer, early free or leak under any fault. It found three kinds of wait of over 5 s that no fault explained.

1. **A lookup waited 40 s for an object that had been replaced half a second into the call.** Its host was cut off from that object's owner. A lookup that is held up now reads the record again each second.
2. **A reader 150 ms from its peers was outrun for 5 to 6 s** by a name that was replaced eight times a second, until its delay ended. We had thought that trying again was enough, because on one machine it is (the third row above).

   | option | verdict |
   | --- | --- |
   | Always keep a replaced edition for 2 s | A fast publisher would pay 2 s of its values, and a record with hundreds of discards, for a reader that is seldom there. |
   | Whoever holds the body holds the edition | The race shrinks to one round trip, which such a reader still mostly loses. |
   | The reader notes itself in the record | It must win a compare-and-swap against the same publisher. |
   | **A reader that has been outrun asks the nodes to wait** | Chosen. It costs nothing until then, and is only a hint, so it can't be unsafe. |
3. **Three publishes took 5.6 to 8.2 s while etcd took over 100 ms for a read,** its disk being shared with builds. Every publish then took 0.4 s or more, and these three kept meeting other publishers of the same name.
   We took one of six round trips out of a retry, and left the rest and the judge's 5 s. So a registry that slow can fail the check.

The last eight runs had 19,000 changes and 17,000 lookups, and no finding about a name. They had every kind of fault but slow and starved hosts, which a clean run just before them had. Four of them reported a message as late round a cut. In each case its receiver was
in a `flush` or a `loads` that timed out, and at that light load no later message showed that it had arrived.

To see that the checks can fail, we built a node with no sweep, no waiting for an outrun reader, and no voiding by readers. Six tests of `tests/names/test_published.py` failed, at least one for each, and the checker found the leak.

## The rules in detail

[The manual](../../docs/internals/names-and-streams.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

An `unpublish` is one entry in place of steps 1 to 4. It is sent only once a leader has answered a read.

- **No edition is ever ended.** Anybody may end a discard, and only its own node an intent. An expelled node's commit is stale, so it can't install a dead ticket.
- **A worker that has lost its name is fenced.** Applying its commit, or its `unpublish`, checks that it still has the name.
- **A keeper acts only on what it has applied.** Before steps 2 and 5, the node asks the ticket's keepers to say when they have applied the entry that calls for it. So whichever hosts survive,
  a recovery has every entry that they acted on. The wait is at the sender, so that it holds up no mail on the link.
- Several intents can stand at once, so a paused publisher holds up nobody.
- The first member **sweeps** every 2 s while there are discards, and ends any that it has found twice. Its messages carry its view, so an owner has cut
  an expelled node off before it ends that node's ticket.
- A lookup that has been outrun for 50 ms, or took 100 ms to read the log, asks, by an entry that changes nothing, that step 5 be put off for that name. That is for several times as long as it has taken, up to 4 s.
- A save lists the editions at one index, and reads each as a lookup does. If one has gone, it lists them again and reads only those that have changed. It asks for that delay for every name.
- A load's names are a **set**. Each waits after step 2, and one entry commits them all, or none if an intent is gone. The sweep ends what they displace.
- While the table is in doubt, applying an intent, a commit or an `unpublish` changes nothing, and no read is answered.

## The corners

These are too fine for the manual.

- Every node has all the names in its memory. `save` and `load` take at most 50,000, though `run --checkpoint` takes more. Their objects pass through the one process that calls it. A save remembers the last 10,000 jobs of its run, and takes one from before those, in another directory, for another run's.
- A lost value stops a `publish`, even inside a container, unless this host has a copy to save again. To keep the rest of such a container, publish its sound handles.
- A `lookup` or a `publish` waits for silent keepers as a ticket call does. A `lookup` starts again whenever the name is replaced under it, and if that goes on, old objects are kept for it for up to 4 s.
- If a publisher's host falls silent in the middle of a call, the new object can stay until 15 s after that host returns or is expelled.
- After a recovery that may have lost entries, each call raises `Unavailable` until `moorings recover --accept`. A change that no surviving host had heard of is then undone. A `publish` that had returned is among those only if all the keepers of its object were lost.
