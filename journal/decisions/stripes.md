---
topic: Moving and keeping bytes
summary: "Stripes, the sizes beside Ray and MPI, and how RDMA would fit."
---

# Several streams for one value

*Stripes now [begin above 4 MiB](shorter-stripes.md).*

## The problem

With [warm memory](warm-memory.md), a 2 GB exchange took half the CPU and as long as before. One stream is as fast as the one core that seals and sends it,
and the other cores stood idle. At the other end of the scale, a 1 MB put spent a round trip on its backup's request.

## What we chose

| | for | against |
| --- | --- | --- |
| Deal out chunks of 4 MB to several connections in turn | The value fills from its start, and a slow stream takes fewer chunks. | Built first, and never committed. It broke [broadcasts](broadcast.md): a chunk that short lies wholly in the sockets' buffers, so a host seemed done and left its line before the next could follow it. |
| **Cut a value of over 64 MiB into at most four stripes, each an ordinary pull** | Going round a source, resuming, seals and lines all work on a stripe as they did on a value. | Every host must cut alike. A value of 16 MB still has one stream. |

A put copies in on up to four threads, and its backup follows the copy, so copying in, sealing, sending and checking overlap. The threads sleep when nothing moves.

A value of up to 4 MiB is sent to its backup with the message that asks it to keep it. This is the old [sending ahead](../superseded/sending-ahead.md) without the guess, since a backup always pulls.

## What it gave

4a47295 in turn with 84e6679, Ray and MPI, on a 32-core AMD machine that ran nothing else. Medians in ms of three runs, back to back. [Every run](../../bench/results/one-machine/p-sizes.txt).

| | 1 MB | 16 MB | 128 MB | 2 GB |
| --- | --- | --- | --- | --- |
| 84e6679 | 2.1, 2.0, 2.0 | 20, 18, 21 | 136, 140, 131 | 2,305, 1,949, 1,890 |
| now | **3.5, 3.2, 2.8** | **25, 22,** 14 | 86, 70, 69 | 1,134, 1,089, 913 |
| aimed | 2.5, 2.3, 1.9 | 14, 12, 12 | 50, 49, 51 | 722, 670, 678 |
| now, with the second attempt below | 3.2, 3.1, 2.5 | 24, 22, 25 | 73, 68, 76 | 1,304, 688, 998 |
| aimed, with it | 2.5, 2.4, 2.2 | 14, 11, 13 | 53, 57, 64 | 1,110, 657, 690 |
| Ray | 7.7, 7.6, 7.3 | 23, 21, 22 | 125, 109, 119 | 1,319, 1,326, 1,374 |
| MPI | 0.37, 0.30, 0.21 | 4.3, 5.2, 4.1 | 44, 23, 54 | 972, 635, 429 |

**Large values take half as long, and small ones longer.** 84e6679 lent its pages to the socket and read no byte to send it. Now each end seals every byte, and the sender copies it too ([why](tls.md)).
A 1 MB transfer also changes threads, since it [left the loop](node-loop.md). We did not measure the shares of those two apart. Aiming wins that back, and no more.

| | 84e6679 | now | aimed |
| --- | --- | --- | --- |
| `bytes`: 1 MB, p50 | 2.6, 2.6, 2.4 | 4.3, 3.9, 4.5 | 2.7, 2.7, 3.2 |
| 1 MB, p99 | 9.7, 11, 9.0 | 15, 13, 15 | 9.2, 9.1, 12 |
| 128 MB, p50 | 156, 164, 148 | 110, 103, 107 | 74, 61, 84 |
| the nodes' cores | 0.91, 1.03, 0.96 | 1.38, 1.26, 1.44 | 0.82, 0.76, 0.91 |
| until all memory was back, s | 4 | 7, 8, 7 | 8, 7, 8 |
| `steps`, 1,000 ranks: the median step | 282, 330, 262 | 431, 392, 379 | 322, 347, 299 |
| the nodes' cores | 2.4, 2.3, 2.3 | 4.6, 4.3, 4.4 | 3.6, 3.5, 3.5 |
| `steps`, 30 ranks: the median step | | | 14, 15, 16 |

The same 30 ranks in MPI took 9.9, 9.7 and 11 ms. A thousand ranks of MPI crashed on that machine.

## A second attempt

If a byte's cost lay in waiting for memory, three things should have helped: a transfer that keeps its thread for 4 MiB, reading sixteen pages side by side before sealing them, and summing each piece while it is still in the cache.
They are 49896f3, removed in 2875a34. **No size was faster,** as the table shows.

Not tried: stripes from 16 MB, which the broadcast would need another way to allow, and dropping the checksum where the seal has already covered the bytes.

## How RDMA would fit

The node knows four things about moving bytes: `publish` a blob, `withdraw` it, `pull` a value into room of its own from a list of sources, and the event `Pulled`. Inside `transport`, every byte of a value passes through
`channel.rs`, as a piece with a length, a seal and perhaps a checksum.

A pull already has the shape of a one-sided read: the receiver chooses the room and the source, and decides when it has everything. So an RDMA channel would keep the handshake, the request and the reply on TCP.
In place of a piece's bytes it would send an address and a key, and the receiver would read them. Stripes, trials and lines would not change. Three things would:

- **The source must keep the blob until the receiver says that it has read it.** Today the socket's copy ends that need.
- **Registered pages can't be given back.** Either only `--reserve` is registered, or the adapter must page on demand.
- **The seal still needs one pass over the bytes at each end,** which would then be most of the cost. Encrypted pieces would go through a buffer, as they do now.

None of this is built, and we have had no such hardware.
