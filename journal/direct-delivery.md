# Direct delivery

## The problem

`counts` on 60 nodes took 29.5 cores of 32, so every wake-up of an exchange queued for one. A handoff woke three threads, each with cold caches, and
[tuning those hops](cold-handoffs.md) had given 4%. The nodes' code takes under 4 µs when it is warm, and 40 when it runs for one message at a time.
[Slack](slack.md) had shown that batches of 100 ms take six cores off, but it made every message wait that long.

## The design

The message goes in one datagram, and **a copy goes the old way, with slack.** [The protocol](../docs/protocol.md#direct-delivery) has the rules.

We had expected a whole new protocol, with acknowledgements, retransmission and back-pressure for each of a million pairs. The copy makes all that needless. It is the
retransmission, it fills the mailbox that throttles the sender, and `flush` waits behind it. It is also the word of the handoff that the two nodes needed anyway, so its only extra cost is the body's bytes.
No listing rule changed.

| also considered, and not built | why not |
| --- | --- |
| Skip only one node | The skeleton saved 3 µs of 21 that way, and 8 with no node. One loop would still run for each message. |
| The sender's node keeps the body, and sends it only if the datagram was missed | It saves 50 bytes in a batch. It needs a timer and a table at the sender, and a second way to number handoffs. |
| A connection for each pair | A million sockets. |
| A thread in each worker that reads the socket | Two wake-ups for a message, of the three that we wanted to make one. |
| A key for each pair, or addresses given when a name is resolved | A pair has a message every few seconds, so all its state is cold. One directory for the host is shared by its workers. |

Ports open only after 256 parcels between two nodes, so a small program has none, and is never delayed by a lost datagram.

## The first figures

On 8 cores of a Xeon whose other 24 were busy, built without LTO, with `--no-direct` as the other side. One run each.

| | through the nodes | direct |
| --- | --- | --- |
| `counts`, 15 nodes, 250 workers, 50,000 a second: the nodes' cores | 2.9 | 1.4 |
| the workers' cores | 3.2 | 3.7 |
| any handoff: p50 and p99, ms | 0.89, 6.0 | 0.17, 2.7 |
| the 1 MB exchange: p50 and p99 (of only 160) | 6.8, 23 | 5.2, 15 |
| `handoffs`: thousands a second | 207 | 278 |
| µs for each: the node, the other nodes, the workers | 5.1, 7.3, 15.8 | 2.3, 2.1, 21.5 |

## What went wrong

| | how we knew | the rule now |
| --- | --- | --- |
| **Floods got slower.** Python's `relay` fell to 459,000 a second, from 705,000. The first rule sent a worker's messages through the nodes only beyond 50,000 a second, and a worker that sends datagrams never gets there. | Timing it | A second message to one receiver, with no sleep or gap of 1 ms between, counts twelve times. `relay` then made 788,000, which is the same within the noise. |
| **A flush raised `PeerGone` for a message that had been received.** Its receiver took "stop" and left, and the copy bounced. | Reading, and then a test that failed | What was taken stays noted after its receiver has gone. To know that a copy is still to come, the node notes the copies that come first too. |
| **A datagram overtook another sender's flushed message,** which was waiting behind a full ring. No promise forbids that, but programs can rely on it. | `test_choosing.py` | No datagram is taken while the mailbox has anything. |

## How it is checked

`moorings-sim seeds --direct` loses, repeats and delays datagrams, lets them cross every cut, and leaves word of them in rings that a crash destroys. It catches both a copy that is covered at once, and a view
that is installed before the rings are read. It has its own model of a worker, so the client's numbering is tested only with real processes. So is the race between a worker's write and the shutting of the directory, which no test forces.

`moorings check` uses datagrams as any program does, and says how many were taken. They go round its proxies, so its cuts and delays strike only the copies. The run that judges detours has `--no-direct` for that reason.
