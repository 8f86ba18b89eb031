---
topic: The exchange, and scale
summary: "Every long pass in slices, and what still grows with the load."
---

# Many values and handles

A node stood still for 8.6 s when the holders of 30 million handles died, and a million small values took 46 s to repair. The targets were 0.05 s and 10 s.
The repair now takes 8 s. **The stall is not met:** it is 0.13 to 0.21 s [with a thousand holders](#a-thousand-holders).

## The loads

[`hoards.py`](../../bench/workloads/moorings_bench/hoards.py) has four, on four hosts, with values of 64 bytes. The **stall** is the longest that a worker on any host waited for a message to itself, which is one or two turns.
These are single runs without LTO, on a machine with a load of 30 to 200 on 32 cores. Those marked * had eight cores to themselves, and came after repairs were pulled in bundles. So only large differences mean much.

| load | before: time; stall | after: time; stall |
| --- | --- | --- |
| 30 holders of a million values each are killed | 22 s; 6.9 s | 15 s; 0.078 s |
| the same with 400,000 values, and all of a value's holders released in one look | | 3.1 s; 0.045 s * |
| the only holder of a million closes | 7.9 s; 3.5 s | 4.8 s; 0.087 s. With nobody asking for `stats`, 0.030 s * |
| the backup of a million dies | had not ended after 3 minutes | 30 s; 0.013 s. With bundles, 16 s; 0.010 s * |
| their owner dies | had not ended after about 3 minutes | 43 s; 1.3 s, with the report in one message. With it in parts, and bundles, 16 s; 0.039 s * |

The first three ask for `stats` ten times a second, to see when all is freed.

## Why ten times the values took 12 to 20 times as long

A close of 100,000 took 0.41 s, and of a million 19 times that. It is now 12 times that first figure. No quadratic step was found in it. It went through all the values several times, and queued all their events at once.
The guess is that those queues and tables outgrew the cache, which was not measured.

A repair had a product in it, found by reading. Each view went twice through every copy, and looked again at every pull that waited. Each epoch of a group sent its whole inventory as one message.
A repair of 100,000 took 6.1 s. One of a million made no progress for 45 s, in both runs. Exactly what stopped it was not found, and it has not been seen since inventories have pages.

## What changed

| pass | now | shown by |
| --- | --- | --- |
| Releasing departed workers' handles | 2,048 values a slice, and fewer if each has many holders. | the first three loads |
| Changes that piled up for an owner, in one batch | 512 values a batch, as fast as they are acknowledged. | the first |
| An inventory | Pages of 2,048. The follower asks for the next when less than a page is left to pull. A group's values are in a B-tree, so a page can begin anywhere. | the fourth |
| Listing every holder with a new owner | Several batches, of which only the last is the report. That owner frees nothing in the group before it. | the fifth: 1.3 s to 0.05 s by itself |
| Striking and freeing after a barrier; wiping a group; expiring tickets | Slices. They only free, so to be late is safe. | `tests/hosts/slices.rs`, but for the last |
| Finding incomplete copies, spares and bodies; counting values | Indexes. | not timed alone |
| Growing a table | A large hash table has 256 parts of unequal size, so that they grow at different times. A dense one is in chunks. | not timed alone |

Each pass takes its first slice at once. So small clusters behave as before, and the model checks see no slices. The simulator's `--slices` makes them 1 to 8 values long, and 2,550 seeds with it passed.
What the B-tree and the indexes cost a single put was not measured.

An index of each worker's handles would need no pass at all. It was not built, since it would add memory and a write to every handoff.

## A thousand holders

`moorings bench scale --row release` has 30,000 values with 1,000 holders each, where the loads above had 30. It and `--row repair` ran on eight cores that builds also used, without LTO.

| release | time, s | stall, s |
| --- | --- | --- |
| before | 7.1, 5.8 | 0.36, 0.31 |
| A batch ends at 8,192 holders. It had 512 values, and so half a million. The owner also removes neighbours from a list together. | 4.6 | 0.19 |
| Workers that have hung up get a share of each turn. | 4.0, 4.8, 4.4, 3.8 | 0.14, 0.07, 0.16, 0.16 |
| Uncovered handoffs are in queues of at most 65,536. | 5.0, 3.8 | 0.17, 0.13 |

These stalls are partly the machine's: while a thousand processes die, a node that does nothing shows up to 0.12 s. So we also read each loop's CPU time across each probe.
The holders' node took at most 24 to 50 ms. One owner took 92 to 140 ms, as it ended the 15 million handoffs of the set-up. Limiting how many entries one removal moves did not mend that, and was not kept.
With short queues it took 85 ms, in one run, and at another moment. We guess that this is one message that covers millions of handoffs, which has no limit yet.
One later run, again on eight cores of a busy machine, took 3.6 s, with a stall of 0.077 s.

| repair | time, s |
| --- | --- |
| before | 20.8, and 16 earlier on quiet cores |
| A bundle's requests and replies are read and written 8 KiB at a time. Each value had cost five system calls. | 14.5, 13.2 |
| The source answers for a whole value of up to 4 KiB with no future, timer or watch. Those were most of its 7 µs. | 8.6, 7.5, 8.0 |

Its stall was 0.015 s. The newcomer's loop and the two transports still take turns, so a second bundle in flight should gain more.

`status` now adds up a count for each size, in place of each value, and `ls` keeps only the largest as it goes. Neither was timed.

## What still grows with the load

- `ls` looks at each value.
- One message covers all the handoffs that are due.
- A view that opens, retires or moves a group takes one light pass over the holds. It is within the fifth load's 39 ms.
- An expelled node sorts its whole store. It has no workers by then.
- A barrier, or a ticket's load, sends all the changes that have piled up for an owner in one batch.
- A ticket is made in one step, and so is a `publish`. With 300,000 handles on overloaded cores, a node answered nothing for 0.4 to 0.6 s. The profile has only look-ups that miss the cache, in `OpenTickets::save` and the answers. Slices would let a view change in the middle of a ticket, so the model checks must try that first.
- A follower with no room takes the whole inventory, so that the owner can hear which values it lacks.
