# Several streams for one value

## The problem

With [warm memory](warm-memory.md), a 2 GB exchange took half the CPU and as long as before. One stream is as fast as the one core that seals and sends it,
and the other cores stood idle. At the other end of the scale, a 1 MB put spent a round trip on its backup's request.

## What we chose

| | for | against |
| --- | --- | --- |
| Deal out chunks of 4 MB to several connections in turn | The value fills from its start, and a slow stream takes fewer chunks. | Built first, and never committed. It broke [broadcasts](broadcast.md): a chunk that short lies wholly in the sockets' buffers, so a host seemed done and left its line before the next could follow it. |
| **Cut a value of over 64 MiB into at most four stripes, each an ordinary pull** | Going round a source, resuming, seals and lines all work on a stripe as they did on a value. | Every host must cut alike. A value of 16 MB still has one stream. |

A put copies in on up to four threads, and its backup follows the copy, so copying in, sealing, sending and checking overlap. The threads sleep when nothing moves.

A value of up to 4 MiB is sent to its backup with the message that asks it to keep it. This is the old [sending ahead](sending-ahead.md) without the guess, since a backup always pulls.

FIGURES

## How RDMA would fit

The node knows four things about moving bytes: `publish` a blob, `withdraw` it, `pull` a value into room of its own from a list of sources, and the event `Pulled`. Inside `transport`, every byte of a value passes through
`channel.rs`, as a piece with a length, a seal and perhaps a checksum.

A pull already has the shape of a one-sided read: the receiver chooses the room and the source, and decides when it has everything. So an RDMA channel would keep the handshake, the request and the reply on TCP.
In place of a piece's bytes it would send an address and a key, and the receiver would read them. Stripes, trials and lines would not change. Three things would:

- **The source must keep the blob until the receiver says that it has read it.** Today the socket's copy ends that need.
- **Registered pages can't be given back.** Either only `--reserve` is registered, or the adapter must page on demand.
- **The seal still needs one pass over the bytes at each end,** which would then be most of the cost. Encrypted pieces would go through a buffer, as they do now.

None of this is built, and we have had no such hardware.
