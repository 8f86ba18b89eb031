---
topic: Streams and teams
summary: "One state machine in the log's table, who waits where, and its checks."
---

# Streams

## The problem

Programs built their own streams and queues from names and messages. One such stream blocked its model for 24 to 90 ms a step, where ADIOS2's SST took 7 to 11.
Its reader never heard that the model had died. With `send` as a queue, slow readers filled every store, and one trainer's death lost 360 of 4,000 samples.

Teams and saves had been built outside the simulated core, and most of the bugs since were in them. So every decision about a stream is in the log's table.

Later pages have [streams in saves](streams-in-saves.md), and [the queue's rate](the-queues-rate.md) with the simulator's runs.

## Decisions

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How does an item keep its values? | By the transaction of a published name, whose last entry is an append. | A keeper's rule of its own. The transaction is model-checked already, with its sweep and its care for recoveries. |
| Who waits, and where? | In line in the table. The entry that makes room, or brings an item, gives the first in line its answer. | Each node asks again when the table changes. With 64 writers at a full queue, each `done` would cause 64 requests. |
| How does a node hear a late answer? | It reads the party's answer from the table, prompted by an effect. | From the effect alone. A node that is given a snapshot has no effects. |
| Where are an item's bytes? | In the entry up to 256 bytes, and otherwise in a value. | Always in a value, which costs a put, a load and a fetch for what is usually one handle. |
| An item with no handle? | It is put as a value all the same. | In the entry alone. With one voter, no second host would be known to have it when it is confirmed. A state may be in the entry alone, since it is lost only together with its `done`. |
| How is a plot kept from being outrun? | It is lent the item too, until it drops the `Item`. The loan takes no room in the stream. | Trying again and asking for a delay, as a lookup does. That needs all of a step's tiles held at once, and has no bound for a slow plot. |
| How is a repeat made harmless? | The library keeps the call open when a wait runs out, and the repeat takes it up. | Numbering requests in the table. The log already applies a batch once. |
| A read that is given up? | One more entry takes it out of line, or takes its loan back and counts no attempt. | Keeping the loan for that reader's next read. An idle reader would then hold an item that others wait for. |
| `missed` and the leap after doubt | Items have a place, which has no gaps, and a number, which can leap. | One number. A reader would be told that it had missed four billion items. |
| An item that comes back to a stream that drops | It stays until the next append. | Dropping it at once to keep the bound. If its cursor had done the newest, no later item would tell of the loss. |
| `timeout=0` | Each step that waits only for the cluster has a second. | The deadline as given. Such a read could never succeed, since a loan takes an entry. |
| Saves | Refused, and `salvage` lists each stream as left out. A checkpointed job that ends with one salvages its other names, which a refusal alone would have lost. | Holding streams needs a new version of the format, which is not built yet. |

## Checks

`testing/model/src/streams` tries every order of requests, deaths, expulsions, lost names, withdrawals and doubt in the real table. Its judge is a plain list of items.
It demands the exact set of tickets that the table holds, and that nobody waits who could go on.

| parties and bounds | states |
| --- | --- |
| a writer and two readers with states; 2 appends, a death, a regret | 14,825 |
| a writer and two cursors; 3 appends, a regret, a removal or doubt | 725,270 |
| two teams and a reader; 3 appends, a death | 2,004 |
| dropping, with a cursor and a plot; 3 appends, a regret | 69,977 |
| nine parties, 14 appends, by 8,000 random walks | 601,110 steps |

It catches each of five flaws within 600 states. `crates/protocol/tests/hosts/streams.rs` runs a queue among four real hosts, with cuts, pauses, expulsions, elections and snapshots, and looks at what the keepers have.
The large simulator in `testing/sim` has no published names, and so no streams.

Neither found a fault in the table. Both first failures were the checks' own. The judge took an item that a plot still had for one that had not been dropped.
And `EndItemAtFirstDone` went unnoticed with `keep=1`, where the only item is the newest, which stays anyway.

## Speed

All is from four shared cores of a machine with a load of 50 to 100, in a build with no link-time optimisation. There a put of 1 KB takes 147 µs of CPU in all. Each figure is from one run of 4 s, and repeats differed by up to 8%.
`moorings bench queue` has 64 writers and 16 readers on four nodes. Each item is put, appended, read, fetched and done.

| change | items a second | µs of the nodes' CPU for each |
| --- | --- | --- |
| at first | 1,155 to 1,252 | 1,635 to 1,783 |
| ending a node's discards together, every 20 ms | 1,254 | 1,657 |
| and telling a waiting party's node to catch up | 1,314 | 1,539 |
| the same on 16 nodes | 533 | 5,538 |

The aim of 5,000 is not shown. The four cores were full, so eight times as many might reach it, but that has not been run. Nor has a stream on 512 hosts.
Neither change moved the rate by more than the noise. The profile is flat: applying a stream's rules is 0.2% of it, and the kernel a third, mostly in waking threads.
The cost is that of five operations for each item (intent, append, read, done, and the end of its discard), each of which every node receives and applies twice, in its log's thread and its loop.

With one writer and one reader on six nodes, an append takes 2.5 ms, as a publish does, a read 1.2 and a `done` 0.8. An item of 10,000 handles is appended in 32 ms, and read with all of them in 24.

**A wrong guess.** An idle reader was expected to hear of an item as soon as its writer did. It took 24 ms, since its node is fed at once only for 50 ms after it has asked for something.
The intent's entry began a round of the feed, and the append's had to wait for the next. The node that causes an answer now asks the waiting party's node to catch up, and it takes 6 ms, of which 5 are the append.

## Not tried

- Noting a writer's next intent along with its last append, which would save a round of the log and of the keepers.
- One entry for a `done` and the next read. The read must then be known to follow.
- Feeding a busy stream's entries only to the nodes that have a party. Today every host pays for every item.

## The rules in detail

[The manual](../../docs/internals/names-and-streams.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

- **Whoever must wait stands in line in the table.** The entry that makes room, or brings an item, gives the first in line its answer. Its node reads that from the table, so a snapshot loses none. The node that caused the answer asks that one to catch up, so that it need not wait for the feed. An item that has waited is confirmed by step 4 only then.
- **A loan keeps its item,** so a reader can hold the values one by one, as it needs them. A reader with no cursor has a loan too, which takes none of the stream's room.
- **An item that ends becomes a discard.** The node whose operation caused that ends it, together with any others of the last 20 ms. The sweep ends the rest.
- **The table hears of each death.** A worker's node logs its going after all that it has submitted for it. Applying an expulsion, or the loss of a name, closes that worker's writers and readers too.
- The first entry of a recovery that leaves doubt empties the lines, voids the loans, and makes the next numbers leap.
- **A save reads a stream's image from the table,** and holds its objects as it does editions. A load makes a ticket for each of them, and the entry that commits its names also puts the stream in place.
