# The fused put and send

An exchange waited for its backup, woke its sender, and only then sent the handle. `send` now takes the put's future.

## How a future travels

| option | verdict |
| --- | --- |
| The worker's background thread sends when the put ends | Not built. It dies with the process, and the send must outlast that. |
| New fields in `Request::Send`, `Parcel` and `Delivery` | Not built. Every send would pay, and long bodies, staging and putting back would each need a second form. |
| **Two reserved groups of ids: a pledge, and a void handle** | Chosen. The formats of a send are unchanged. An ordinary one pays a comparison for each handle, and a look at an empty map. That was not timed. |

The sender's node holds the message until the put ends. A ticket's parcels do not wait with it, since a withdrawal would overtake them.
Holding back `Gone` for a sender that has left would not do, because a bounce says the same. So the receiver's node is told what it is owed.

## What it gains: nothing measurable yet

One run, two nodes on eight cores of a very busy machine, the four forms in turn, every byte checked. Medians in µs, from the put until `fetch` returns.

| | 4 KB | 1 MB | 16 MB | 128 MB |
| --- | --- | --- | --- | --- |
| aimed | 664 | 1,729 | 10,257 | 45,463 |
| fused | 744 | 1,678 | 10,246 | 37,398 |
| asyncio, aimed | 845 | 1,964 | 9,826 | 38,214 |
| asyncio, fused | 989 | 1,990 | 11,165 | 38,995 |

It saves one wake-up of the sender. In that run a short `put_async` still asked for room, so that it could simply outlast its worker.
It now goes through the ring like a blocking put, and the node keeps it in the line for room after the worker has gone.

## Delivery by the backup: not built

The larger gain is for the message to leave before the backup's `Kept`. Reading the keepers' code gave three things that this needs.

- A value that is sent early must count as saved in inventories and in `into_store`. Otherwise a newcomer is promoted without it, or an expelled owner forgets it, after the backup has delivered it.
- The owner must be able to replace the id, when it has hedged or failed. That races with the delivery, so sender and receiver may end with different ids.
- It applies only while the consumer's host is the group's only follower.

## What the checks found

- **A leak,** by the model check. A put that ended after its worker had gone listed that worker, and its hold came and went before any batch, so no delete followed.
- **A late free,** by seed 119 of `--fused --aimed`. Messages for a dead receiver held their values behind a put that had no room. The first guess was that this was the same leak. They are now given up when the receiver goes.

Both catch `SendBeforeSaved`. `moorings check --fused` has no rule yet for the handle of a failed put, so it would report that as an error with no cause.

## Sections in Fortran

An interior was packed into a fresh array, and then put: 250 ms for 256 MB, against 61 to 75, in an earlier measurement. Its runs are now the put's parts.
In five turns after a first to warm up, a whole array took 40 to 45 ms, an interior 39 to 58, and a fetch into that interior on the same host 46 to 50. Runs of under 128 bytes are still packed.
