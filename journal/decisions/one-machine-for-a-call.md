---
topic: The exchange, and scale
summary: "The waits of a put and a fetch in the protocol, and deadlines by progress in place of a rate."
---

# One machine for a call

## The problem

With no fault, calls failed on busy links: bugs [5102](../bugs/5102-puts-fail-while-their-bytes-move.md), [5103](../bugs/5103-a-gather-waits-for-its-root.md) and [5104](../bugs/5104-lookups-wait-for-a-whole-repair.md).
Deadlines, the line for room, giving way and the rule against deadlock were all in the daemon's `call_handler.rs`. The simulator's puts took no room and never gave up, so no seed could find any of these.

## A put

`protocol/calls/put_calls.rs` has a put from its call to its answer, in three states: waiting for room, being saved, and waiting for a view that has a backup. It stands beside the node, as `admission` does.
Each input returns a `Next`, on which the driver acts. `daemon/workers/put_calls.rs` only lends or fills the room and words the answer, and `testing/sim/src/cluster/calls.rs` is the second driver.

| option | why not |
| --- | --- |
| Put it inside `Node`, with `puts/` | The model checks hash and clone a node, and have no stores. Room and time would multiply their states. |
| A trait that the machine calls | Lending room begins a put, so the driver would call the machine from inside the machine. |
| Keep it in the daemon's table, as one more kind of `Waiting` | The line and the unsaved bytes span calls, so the simulator would have had to copy the table. |

A put that gets its room at once is now entered in one table once. Before, it was entered, put in the line, taken out of both, and entered again.

The CPU of the maker's loop, in microseconds for each, on two nodes that shared four busy cores. The builds are this change's and its parent's, and ran in turn. The noise is as large as any gain, but nothing got dearer.

| | before | after |
| --- | --- | --- |
| a put of 1 KB, 200 at a time | 32.0, 29.2, 26.9, 28.1 | 27.3, 29.3, 26.6, 25.1 |
| a put of 300 KB | 458, 455, 371, 385 | 438, 373, 330, 336 |
| a handoff | 2.7, 2.7, 2.4, 2.5 | 2.6, 2.5, 2.8, 1.9 |

## One wait for room

A put has one `since`, which it keeps through every state. Before, a put that was made again in a view with a backup got a new 20 s.

That was the suspect for [a put that raised `StoreFull` after 38 s](../runs/promises-after-safe-mail.md), and it was a wrong guess: that path needs a cluster with too few hosts.
The checker times a draft's `create` and `seal` as one put. A `create` that gets room after 18 s, and a `seal` whose backup is full, raise after 38.03 s, as in that record. That page does not say which style the put had, so this is a match and no proof.
They are two calls, and stay so. A `seal` has one try, and it would be a poor trade to lose what was computed because its `create` had waited long, hours before.

The test that failed now and then had another cause, in the teams: [bug 5351](../bugs/5351-a-put-that-fails-between-two-tries.md).

## Progress in place of a rate

A call that waits for bytes gives up after `expel_after` plus 15 s in which nothing ahead of it has moved. `protocol/calls/progress.rs` has the rule.

| option | why not |
| --- | --- |
| Count all of the host's bytes at 5 MiB/s | Any rate is wrong for some link, and the queue may be on another host. |
| Count any `Kept` or `Pulling` of the backup | Later short puts would keep a stuck one waiting for ever. `Pulling` is also said with no new bytes. |
| Have each waiting put ask its backups | Thousands of puts would fill the link to a silent host. |
| **Count transfers that this host began no later** | Chosen. That work is finite, so each call ends. It takes one entry for each second, 45 in all. |

The backup names the values that have moved, once a second, and only those that have taken over a second. So ordinary traffic has no new message.
Naming only the oldest would be shorter, but an old put's hedge has a later id than a young put's first attempt.

A repair is no part of that, since it can take hours. It counts only for calls about tickets and names, and only if some call waits for it. Full hosts take turns at a repair for ever, and each copies a little,
so a host that has been too full for a group reports nothing more of it. Otherwise a `publish` with no room anywhere would never end.

The price is that a livelock no longer ends in an error. The simulator found one in its first run: [bug 5352](../bugs/5352-moves-start-a-slow-put-again-for-ever.md).

## A gather

Seven hosts each put 8 values of 12 MB for an eighth, on links of 80 Mbit/s. The root's link needs 67 s for all, and each other's 10 s for its own. The real runs are one each, on four shared cores.

| | real, median and last | real, with no `to` | simulated, last |
| --- | --- | --- | --- |
| before | `NotSaved` after 47 s | | |
| progress alone | 54 s, 72 s | | |
| and going round a crowded backup | 58 s, 77 s | 29 s, 59 s | 58 s |
| progress, and the allowance for all unsaved bytes | | | 38 s |
| all three | 18 s, 21 s | 12 s, 19 s | 21 s |

Going round gained nothing by itself, which was a surprise. The run with no `to` showed why: puts that shared their own host's link each took its backup for slow, and hedged again and again.
The root must pull again whatever it had of a put that was saved elsewhere. When it has all the tiles was not measured.

## The simulator

`seeds --crowded --calls` makes the random trials' puts through the machine, and `trial/waits.rs` objects to one that gives up with no cause, or too soon. In 1,000 seeds, 8,142 of 100,825 puts gave up.
`tests/busy_links.rs` has random bursts on capped links, and random puts into small stores, with no fault. With the flaw `IgnoreProgress` its bursts fail.

With `--capped` too, every link is capped until the faults end, so that one of the largest values takes 1 to 200 s, and fetches go through their machine. The judge is stricter there.
A call that gives up for time must have met a fault in its *last* 45 s, and a fetch must have had none of its bytes in them. One that gives up for room must have been on a full host in its last 20 s.
The cap is lifted for the healing, since the other judges want everything right within 15 s. With `IgnoreProgress`, both puts and fetches are seen to fail. In 600 seeds with faults none did without it, and 50 fetches and 7,292 of 39,379 puts gave up for a cause.
At first hardly any fetch ran out of time for room, so in this mode half of the full stores stay full for 30 s longer.

## A fetch

`protocol/calls/fetch.rs` has a fetch from its call to its answer. The daemon's table had two states for it, a whole value and a part, each with its own arm in the rules for room, progress, abandoning and answering.
Now there is one, which is *shared* if the node is pulling the value for all that want it. A fetch has no state that spans calls, since its line for room is `admission`'s. So the machine is a plain value, which each driver keeps in its own table.

| option | why not |
| --- | --- |
| A table of its own, as puts have | By a sketch it is 80 lines more, and one more look-up for each call. |
| One engine for the bytes too: a part gets a made-up id, and waits in `admission` like a value | Not built. Each part would pay for an entry and a list of sources there, and a plan fetches thousands. Parts would also wait behind whole values that have no room. By a sketch it removes no more than it adds. |
| Move the race between a slow disk and a keeper too | The simulator reads no disks, so that would need a trait and gain no check. It is a choice among sources, as the transport's is. |

The fetch and [the one patience of a stop and a drain](stopping.md#one-machine-with-the-drain) together have 5 lines of code fewer than before, and 46 more with their comments and imports.
These are the fetching node's CPU in microseconds, and its wake-ups, for each of 8,000 fetches. The two builds ran in turn on three busy cores, where the noise is larger than any change.

| | before | after | wake-ups before | after |
| --- | --- | --- | --- | --- |
| 8 KB from another host | 137, 150, 150 | 120, 168, 145 | 2.0 | 1.7 to 2.0 |
| 8 KB that is here | 42, 44, 35 | 40, 43, 42 | 1.0 | 1.0 |
| a part of 4 KB | 173, 198, 202 | 198, 195, 199 | 3.1 to 3.7 | 3.1 to 3.3 |

## What is left

- A part and a whole value still get their bytes in two ways, and the simulator fetches only whole values.
- A long body's states are still the daemon's.
- The worker still has the loop that copies a value again after giving way, since only it has the bytes.
- The stores of the trials with faults are filled by arrays. Small stores that puts fill are only in `busy_links.rs` and the layouts.
- [Bug 5353](../bugs/5353-an-awaited-repair-shares-its-links.md).
