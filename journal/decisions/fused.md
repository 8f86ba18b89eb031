---
topic: The exchange, and scale
summary: "How a put's future travels, delivery with a pin, and why delivery by the backup was not kept."
---

# The fused put and send

An exchange waited for its backup, woke its sender, and only then sent the handle. `send` now takes the put's future.

## How a future travels

| option | verdict |
| --- | --- |
| The worker's background thread sends when the put ends | Not built. It dies with the process, and the send must outlast that. |
| New fields in `Request::Send`, `Parcel` and `Delivery` | Not built. Every send would pay, and long bodies, staging and putting back would each need a second form. |
| **Two reserved groups of ids: a pledge, and a void handle** | Chosen. The formats of a send are unchanged. An ordinary one pays a comparison for each handle, and a look at an empty map. That was not timed. |

The message has since moved to [its receiver's node](safe-mail.md#futures). At first the sender's node held it until the put ended. A ticket's parcels do not wait with it, since a withdrawal would overtake them.
Holding back `Gone` for a sender that has left would not do, because a bounce says the same. So the receiver's node is told what it is owed.

## What it gains by itself: nothing measurable

One run, two nodes on eight cores of a very busy machine, the four forms in turn, every byte checked. Medians in µs, from the put until `fetch` returns.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| aimed | 664 | 1,729 | 10,257 | 45,463 |
| fused | 744 | 1,678 | 10,246 | 37,398 |
| asyncio, aimed | 845 | 1,964 | 9,826 | 38,214 |
| asyncio, fused | 989 | 1,990 | 11,165 | 38,995 |

It saves one wake-up of the sender. In that run a short `put_async` still asked for room, so that it could simply outlast its worker.
It now goes through the ring like a blocking put, and the node keeps it in the line for room after the worker has gone.

## Delivered with a pin

A fetch of bytes that were already on its host cost a round trip to the node, only to learn where they were.

It was taken out once, for want of a second reading, since it lends memory by a route that no simulator sees. A model that had not written it then read it for early frees, leaks,
expulsion and a node's death, and found no fault. It is back, and [saves about 50 µs](cold-hops.md). A message that comes straight from another worker has no pin.

| option | verdict |
| --- | --- |
| A pin in each `Delivery` | Not built. An unread message would keep its bytes from eviction and the disk, and every way of dropping or putting back a message would have to unpin. |
| Revoke such a pin by its row in the table of pins | Not built. Rows are used again, so a late reader could take another value's. |
| **A shelf of 128 places in the session** | Built. Worker and node each take a pin with one exchange on its id, which is never used twice. No message changes, and the worker keeps no state. |

The node takes a pin back when its copy is discarded, when room is missed or a repair waits, before a survey, and before it tells anybody `ValueLost`. So no timer is needed.
Each fetch asks for two more pins, so a worker that only passes handles on is given none. It serves plain and aimed exchanges too, but not parts or `fetch_async`.

The protocol does not know of pins, so neither the simulator nor the protocol's model checks see the shelf. Loom tries the orders of a worker that takes and a node that takes back (with two takers it had not ended after a minute),
and `tests/handoffs/test_carried_values.py`, the check and the audit use real processes. The rule about `ValueLost` has no test. One was written on the guess that a host with a spare
can be made to call its value lost, but that takes bytes which arrive during the call.

Two series of three runs of `ratios.py` in turn, eight nodes on six cores. The machine was very busy in the first, and half idle in the second. Each run's median, in µs:

| | 4 KB | 4 KB, second | 1 MB | 1 MB, second |
| --- | --- | --- | --- | --- |
| one socket | 13, 11, 9 | 9, 15, 14 | 273, 303, 276 | 272, 180, 198 |
| aimed | 701, 172, 166 | 340, 307, 298 | 1423, 1390, 1400 | 1267, 1416, 975 |
| aimed, with the shelf | 310, 336, 153 | 281, 184, 346 | 1250, 1393, 1375 | 1123, 1008, 914 |
| fused | 378, 540, 597 | 353, 185, 353 | 1551, 1567, 1429 | 1031, 1005, 1073 |
| fused, with the shelf | 230, 169, 360 | 200, 307, 339 | 1481, 1591, 1393 | 995, 970, 969 |
| fused, with the shelf and delivery by the backup | 412, 321, 387 | 294, 250, 207 | 1286, 1232, 1223 | 953, 848, 886 |

At 1 MB the shelf was faster in ten pairs of twelve, by a median of 50 µs, and delivery by the backup gained 9 to 17% more. At 4 KB the noise hides both.
The fused exchange of 1 MB still takes five times one socket's transfer. What the shelf costs under the full load has not been timed.

## Delivery by the backup: timed, and not kept

The larger gain is for the message to leave before the backup's `Kept`. Reading the keepers' code gave three things that this needs.

- A value that is sent early must count as saved in inventories and in `into_store`. Otherwise a newcomer is promoted without it, or an expelled owner forgets it, after the backup has delivered it.
- The owner must be able to replace the id, when it has hedged or failed. That races with the delivery, so sender and receiver may end with different ids.
- It applies only while the consumer's host is the group's only follower.

"Try delivery by the backup, to time it" handles no fault, so its row above is the most that this could gain. "Remove the trial of delivery by the backup" follows it.

The second point can't be engineered away. A backup that delivers on its own word may be cut off before its `Kept` arrives, and the owner can't tell that from one that never had the bytes.
If the owner waits, a silent consumer holds up a put until it is expelled. If it goes round or gives up, the sender has another id, or `NotSaved`, while the receiver has a good handle.
Either breaks what the fused send promises today. It would be for a form of send whose sender gets no handle.

## What the checks found

- **A leak,** by the model check. A put that ended after its worker had gone listed that worker, and its hold came and went before any batch, so no delete followed.
- **A late free,** by seed 119 of `--fused --aimed`. Messages for a dead receiver held their values behind a put that had no room. The first guess was that this was the same leak. They are now given up when the receiver goes.

Both catch `SendBeforeSaved`. `moorings check --fused` demands that a failed put's handle raises that put's error in all four uses, with a put's cause.
The audit's run `fused` held, with 1,459 fused sends, of which 13 arrived void.

A second reading found three more. Each has a test in `tests/handoffs/test_fused_sends.py` that failed before.

- **A sender that outran its receiver stood still, and then failed.** With mixed sizes, later puts took the backup's room as it came free. Their messages stood behind the refused put, so nobody could free them.
  300 values of 20 KB to 4 MB, into 10 MB of room, had not arrived after 70 s. They now take 13 s, because a worker's new puts wait while one that it has sent lacks room.
  Puts that began before the refusal was heard could still take that room, until the rule below. Admitting each owner's backups in order would have closed that, but one value that never fits would then hold up a whole host.
- **Closing stopped a sent put** whose node had yet to hear of the second host. Its second try went through the worker's pin.
- **A flush gave up before the put that it waited for,** and blamed a silent host.

Seed 593 of `--fused` fails, with or without these changes: a minority expels a host that was kept from answering for 26 s. That host had been cut off from the log for 30.2 s, so the oracle is probably wrong. It is not mended.

A third reading found one more. A put that waited behind a refused sent put kept its own 20 s, and then raised `StoreFull` for a host that was a fifth full.
That, and the puts that began before the refusal was heard, now come under one rule: **a worker's later puts have not begun while one that it has sent lacks room.**
Those that had begun end their attempts, which frees their room. The link brings the refusal before their own confirmations from that backup, so it is never too late for that.
Those that wait for room here start their 20 s afterwards. Each half has a test that failed before.

Two of those that stand aside go on for each put that ends. With all at once, a slow receiver would cost the square of their number in attempts.
They keep the 20 s that they began with, and fail only if a backup then refuses them. New time for each would let a hundred puts to a stuck receiver take half an hour to fail.

Both oracles let a sent put end once its sender and its receiver have gone, which nobody can observe. The simulator's also let any `BackupFull` pass after the sender had gone, and no longer does.

## Sections in Fortran

An interior was packed into a fresh array, and then put: 250 ms for 256 MB, against 61 to 75, in an earlier measurement. Its runs are now the put's parts.
In five turns after a first to warm up, a whole array took 40 to 45 ms, an interior 39 to 58, and a fetch into that interior on the same host 46 to 50. Runs of under 128 bytes are still packed.

## A failed container's future

The audit saw values freed 31 s late. The future of a put that has failed keeps its pledge, so that it can still be sent, and a container's pledge holds all that is in it.
Nothing can drop a future, and `result()` leaves it in a cycle through its error's traceback. So the contents waited for Python's collector.

To break that cycle would not do, since a program may keep the future or the error. To drop the pledge would make a later send fail, where an earlier one arrives.
So a future that learns of its failure swaps its pledge for a duplicate with no nest.
