---
topic: Languages and tools
summary: "Why a plan sends one aimed value to each host, and the transpose beside `Alltoallv`."
---

# Arrays that span hosts

**The problem.** Each program wrote its own algebra of tiles, and fetched each part by itself. An ensemble's transpose on 128 ranks then took 1.4 to 2.4 s, against 0.43 s for
`Alltoallv` over TCP. A field larger than a host could not be stored at all.

## A plan sends one aimed value to each host

The obvious plan puts each tile, and has its takers call `fetch_parts`. I did not build it. Each byte would cross the network twice, once to the backup and once to the taker, and be copied six times where MPI copies it three times.

So a rank packs what it gives to one host as one value, aims the put there, and sends each taker the put's pledge. The one transfer is the backup, and the taker copies from its own host's store.
That is four copies, two seals and two checksums. The protocol has no new rule. Parts of up to 16 KiB go in the message, with no put, and so no backup: if their sender's host dies, the run fails anyway.

`bench/transpose.py` has 16 members of 40 × 240 × 384 doubles, each on 8 ranks. Each rank then wants every member of a patch, so there are 2,048 parts of 230 KB each way. `Alltoallv` has its buffers made once, and does not copy a side that is packed already.

| there and back, on 8 cores of a busy machine: the median of 9 and the range, in s | the plan | `Alltoallv` |
| --- | --- | --- |
| 4 hosts | 0.267 (0.223 to 0.298) | 0.295 (0.247 to 0.352) |
| 8 hosts | 0.318 (0.259 to 0.383) | 0.413 (0.270 to 0.429) |
| 8 hosts, with bands in place of patches | 0.435 (0.384 to 0.582) | 0.496 (0.360 to 0.642) |
| 16 hosts | 0.404 (0.355 to 0.450) | 0.334 (0.262 to 0.383) |

So it misses with 16 hosts. With 8, the ratio in four late runs was from 0.77 to 1.02. Making both plans takes under 0.1 s, and their first run about three times as long as the rest. `Alltoallv`'s first is slower still.

**Where the CPU goes,** in ms for one transpose there and back, in the first working version, on 8 hosts and 8 shared cores:

| | the plan | `Alltoallv` |
| --- | --- | --- |
| packing and unpacking | 490 | 290 |
| the sockets' reads and writes | 390 | 820 |
| seals and checksums | 200 | |
| mapping the store's pages | 160 | |
| polling | | 580 |
| all else: for the plan, 1,536 puts and 8,192 messages | 1,100 | 430 |

The first three rows are the floor of this design, at about half of its cost. The rest has a flat profile, and comes to about 0.4 ms for each put, in cold caches. So the plan does worse as the same ranks are spread over more hosts.

**What each change gained by itself.** All ran in turn in one job, where the times of one variant ranged over a factor of up to two, so the CPU says more than the time does. It was about 2.2 s in all.

| change | CPU, s | |
| --- | --- | --- |
| prefetching short runs as they are unpacked | −0.10 to −0.12 | kept |
| filling from each host's parts as they come | +0.1, the time unchanged | kept, for hosts with idle cores; that gain was not measured |
| using the pin that comes with a handle | −0.05 | kept |
| no empty messages to ranks that only give | −0.02 | a giver could then run ahead until the store was full |
| unpacking past the caches | +0.09 | |
| packing into a buffer before the put | +0.18 | |
| prefetching in the put's own copy | −0.09, and −0.07 with the next | the time did not move |
| starting a put only after its copy | −0.07 to −0.18 | it loses the worker's checksums, and the overlap of copy and transfer |
| one put at a time, to stay in the cache | +0.09 | |
| sending the box around a host's parts, for longer runs | +0.12 | kept only where parts overlap, so that it is fewer bytes |

I had guessed that the empty messages and the list of short runs were dear. Neither was. The code of the trials is in "Try six changes to a plan's run, each behind a switch" and
"Try three more changes to a plan's puts, each behind a switch". "Keep prefetching and filling by host, and remove the other trials" and "Remove those three trials" take it out.

Among four ranks on four hosts, a run with parts of 2 KB took 0.08 to 0.12 ms from Fortran, 0.16 from Python and 0.25 from asyncio, against 0.03 for MPI, which spins. With parts of 8 MB all three took 22 to 30 ms, against 20.

## Teams don't use MPI

`put_global` and `plan` could have used the communicator. But then each would be written twice, none could time out or be awaited, and a dead rank would hang the rest. So the workers speak to each other, in Rust, with a kind of tag that no `recv` matches.

An allgather of the boxes costs the square of the ranks. Instead rank 0 gathers them, searches a tree of bounding boxes, and tells each rank only of its neighbours.

Every rank sends each neighbour exactly one message in each run, even if that only says that it has failed, so runs need no numbers. After a timeout, either retrying or moving on could silently mix two steps' data.
So the next call carries on the same run, and is refused if its tile has another checksum.

**A fault that the tests found.** When a host died, a rank that already had all of that run's parts went on to the next, and waited there for living neighbours that had stopped. It showed once in ten runs.
Now a rank that learns of a death tells its neighbours at once, and that ends the plan.

## Reads

The node is given all the slabs in one request, and writes each host's requests together on one connection, with another connection for each 4 MiB. That reuses the bundles of repairs.
Each part is still its own call, so a bundle that meets 250 ms of silence just gives its parts back, and they race the keepers as single fetches do.
A part passes through the reader's store, since the node can't write to a worker's memory, and is copied once from there to its place.

| `bench/global_arrays.py`, ms: one by one; `read`; through asyncio | 4 tiles | 64 tiles | 256 tiles |
| --- | --- | --- | --- |
| 256 points | 2.1; 0.7; 1.0 | 43; 3.6; 3.9 | 156; 12; 12 |
| a level, 8 MB | 6.4; 2.7; 3.2 | 47; 5.4; 6.6 | 175; 14; 15 |
| all, 268 MB | 99; 72; 77 | 276; 65; 69 | 390; 67; 76 |

From a tile on the reader's own host, 134 MB took 22 ms in the same order and 60 in the other. NumPy's own copy took 12 and 152. Writing past the caches gave 20 ms, and was not kept.

A few points cost about 50 µs for each tile. That is probably its keeper checking the whole MiB around it.

## The stored form

It is a line of JSON and the tiles' handles. Fortran needs to read it, saves must open in every later release, and somebody without Moorings can put a save's `.npy` tiles together from it.
To C and Fortran that is just a message's text and handles, so sending, tickets and names needed no new calls.

Dask's annotations are lost when it fuses tasks, so the scheduler's plugin looks inside each root task for a chunk, and restricts it loosely to that chunk's hosts.
Zarr refuses uneven chunks. A hint of their common divisor would let it write them, but for 34, 33 and 33 that is a file for each element. So the guide says to rechunk.
