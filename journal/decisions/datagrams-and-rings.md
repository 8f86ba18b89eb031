---
topic: The exchange, and scale
summary: "Links over UDP gained a third of a core and a twelfth of the typical exchange, and io_uring made it slower. Neither is kept."
---

# Datagrams and rings

## The problem

`counts` nearly fills 32 cores, so its p99 follows the CPU of a handoff. The loops spend [five cores](small-savings.md) in `sendto`, in waking workers and in `recvfrom`.
Two ways to make those calls in batches had been [argued away](ordinary-python.md#not-built), and never timed on this code. Now they have been.

**Neither is kept.** Each takes about 0.35 cores off the loops' 12.4. Datagrams shorten the typical exchange by 5 to 10%, and the ring lengthens it by 17 to 25%.

The prototype is the commit "Send the links' frames as datagrams, or through an io_uring, for a trial". The next one, "Remove the trial of datagrams and of io_uring, which gained too little", takes all of it out.

## What was built

| variant | what the loop does |
| --- | --- |
| `tcp` | What it does today, with the trial's counters and four more bytes in a record, for its number. |
| `udp` | It seals the same records with the same keys, and sends them from one UDP socket. Each pass over the links is one `sendmmsg`, and a turn reads with `recvmmsg`. The receiver merges datagrams and TCP by their numbers. A write of over 16 KB, and every transfer, stays on TCP. |
| `ring` | It submits the TCP sends and its own futex wakes to an `io_uring` together: once at the turn's end, and earlier for [what is urgent](trips-of-a-put.md). Reads are as they were. |
| `+whole` | Strictly one submission for a turn. Nothing urgent goes first, every link is written, and with the ring no other thread makes wake-ups. |

`udp` is a best case. It has no retransmission, no window and no limit of an MTU, and its socket asks for buffers of 4 MB.

## How it was measured

This is the full load on 32 AMD cores, with Linux 6.18, over loopback. The variants took turns of 1.25 s within one run, in a random order, and the first 0.25 s of a turn is left out. In the prototype's commit:

```sh
.venv/bin/python bench/trial/turns.py tcp,udp,ring,ring+whole,udp+whole counts --duration 50 --idle-floor 0.2
```

Each row has 320 exchanges, so **its p99 is about the fourth slowest, and the median says more.** "Nodes" is all their threads, and "all" is the machine's busy cores.
These are all the runs at full load. None had an error, and all passed the gate. No fault was tried.

| 60 nodes, in turns | variant | loops' cores | nodes' | all | stolen | p50, ms | p90 | p99 | turns, thousands a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 199,750 a second | `tcp` | 11.78 | 12.98 | 28.5 | 1.2 | 18.4 | 32.7 | 50.3 | 82 |
| | `udp` | 11.54 | 12.85 | 28.8 | 0.9 | 16.8 | 29.4 | 39.6 | 105 |
| | `udp+whole` | 11.75 | 12.91 | 29.1 | 0.6 | 16.6 | 27.6 | 40.8 | 106 |
| | `ring` | 11.71 | 12.87 | 29.5 | 0.7 | 21.8 | 35.8 | 50.1 | 103 |
| | `ring+whole` | 11.56 | 12.76 | 29.1 | 1.0 | 25.2 | 43.7 | 81.6 | 97 |
| 199,916 | `tcp` | 12.70 | 13.63 | 29.7 | 0.2 | 11.6 | 16.2 | 21.2 | 106 |
| | `udp` | 12.25 | 13.22 | 29.6 | 0.2 | 11.0 | 16.9 | 21.5 | 123 |
| | `udp+whole` | 12.33 | 13.26 | 29.6 | 0.1 | 10.9 | 15.7 | 21.6 | 123 |
| | `ring` | 12.21 | 13.13 | 30.1 | 0.2 | 14.5 | 22.9 | 31.1 | 118 |
| | `ring+whole` | 12.31 | 13.08 | 30.0 | 0.2 | 14.5 | 23.7 | 34.7 | 121 |
| 199,854 | `tcp` | 12.72 | 13.61 | 29.4 | 0.1 | 10.5 | 14.5 | 20.6 | 111 |
| | `udp` | 12.35 | 13.25 | 29.2 | 0.1 | 9.4 | 13.5 | 17.4 | 131 |
| | `udp+whole` | 12.26 | 13.22 | 29.2 | 0.0 | 10.0 | 13.7 | 18.1 | 126 |
| | `ring` | 12.24 | 13.11 | 29.8 | 0.0 | 12.3 | 17.3 | 23.2 | 124 |
| | `ring+whole` | 12.28 | 13.10 | 29.8 | 0.0 | 11.7 | 17.8 | 23.0 | 126 |

The first of those runs lost about a core to the machine's host, and not evenly, so trust it least.

| 4 nodes, in turns, with 200 exchanges in a row | variant | loops' cores | nodes' | all | stolen | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 199,984 a second | `tcp` | 3.39 | 6.24 | 23.0 | 1.3 | 7.3 | 11.2 | 13.9 |
| | `udp` | 3.32 | 6.15 | 22.6 | 1.8 | 7.8 | 12.5 | 18.7 |
| | `udp+whole` | 3.26 | 6.12 | 22.5 | 1.9 | 8.4 | 12.6 | 19.0 |
| | `ring` | 3.28 | 6.14 | 22.8 | 1.5 | 7.9 | 11.7 | 15.8 |
| | `ring+whole` | 3.84 | 4.41 | 20.9 | 0.7 | 18.4 | 28.9 | 42.7 |

In the last row four loops make every wake-up themselves, and are full.

Each variant also ran alone on 60 nodes for 10 s, twice, in this order. These show that each holds the rate. Their times follow the stolen cores more than the variant.

| alone | a second | loops' cores | nodes' | all | stolen | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tcp` | 199,893 | 12.31 | 13.31 | 29.4 | 0.1 | 12.7 | 31.1 |
| `udp` | 199,962 | 11.59 | 12.56 | 27.6 | 2.2 | 18.0 | 51.0 |
| `ring` | 199,909 | 11.88 | 12.74 | 28.9 | 1.0 | 17.9 | 45.7 |
| `ring` | 199,879 | 12.60 | 13.47 | 30.3 | 0.0 | 10.3 | 20.4 |
| `udp` | 200,089 | 12.67 | 13.59 | 29.8 | 0.2 | 9.0 | 17.2 |
| `tcp` | 199,963 | 13.20 | 14.07 | 29.9 | 0.0 | 9.0 | 17.4 |

## Why so little

| thousands a second, in the second run | calls that send | that read | that wake | all three | writes to links | TCP segments |
| --- | --- | --- | --- | --- | --- | --- |
| `tcp` | 182 | 179 | 170 | 531 | 182 | 263 |
| `udp` | 74 | 95 | 172 | 341 | 185 | 22 |
| `ring` | 117, with the wakes | 183 | | 300 | 185 | 267 |

- **A turn has little to batch.** A `sendmmsg` carried 2.5 datagrams, and an entry to the ring three operations. A turn's few messages are for different peers, so there are as many packets as before, and as many wake-ups.
- **The calls are not the cost.** The ring removed 230,000 of them a second, and saved the loops half a core at most. The machine as a whole was 0.4 to 1.0 cores busier.
- **Some of the saving is spent again,** [as always on a full machine](cpu-of-a-handoff.md#why-the-cores-stay-at-30). With datagrams the loops took 16 to 28% more turns. So the cores understate that gain, and the exchange's time is the fair measure.
- **We don't know why the ring is slower.** We took no profile. Our guess is that a woken worker can take the loop's core at other moments than before. We did not time its sends apart from its wakes.

## What a safe version would need

| datagrams | |
| --- | --- |
| loss | A link treats a gap as a broken connection, and notices a lost last frame only after 2 s. It would need timers from measured round trips, and selective repeats. Acknowledgements wait to ride with mail, so prompt ones would bring back some of the 60,000 bare ones a second that datagrams saved. |
| reordering and repeats | A seal's nonce is its place in the stream. It would have to travel, with a window against replays and a bounded buffer for what comes early. Even on loopback 3 to 9 records came early in each row of 60 nodes. |
| congestion | All peers share one receive buffer. A paused node, or a burst after a death, would overflow it for all of them. It needs credit for each peer, and a window that yields to transfers. Many hosts cap the buffer at 208 KB. |
| the MTU | On 60 nodes 0.3% of writes were over 1,400 bytes, and on 4 nodes 18%. Those must be split, or go by TCP and be merged, which makes short ones wait for them. |
| firewalls | Every site would have to open UDP too, or each pair must probe and fall back. A link works today if either end can dial. A new kind of partition appears, in which only one protocol passes. |
| detours | They forward a TCP stream, so TCP stays as a second path, and a link must change paths in mid-stream. |
| the promises | Messages arrive once and in order, and a value is not freed early, only while the link hides all of the above. A closed connection is also how a dead node is first suspected, and TCP's retransmissions are how a busy peer is told from a cut path. The simulator and the fault tests would need the new faults. |

That is most of QUIC, beside TCP, and its timers and acknowledgements would be paid for from the gain.

The ring changes nothing on the wire. It needs Linux 6.7 for futexes, a second path wherever `io_uring` is forbidden, as under Docker's default filter, and unsafe code for buffers and mappings that must outlive a submission.

## The decision

Keep TCP and plain futexes. The ring loses. Datagrams at their best gave a twelfth of the median, and between nothing and a fifth of the p99, on 60 nodes that share one machine. They gave nothing on 4 nodes, or in the one quiet pair of runs alone.
That does not pay for a second transport. Real network cards, bound ranks and `ensemble` were not tried.
What is left is fewer packets and wake-ups, and not cheaper calls for them.
