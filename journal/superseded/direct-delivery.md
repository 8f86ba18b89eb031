---
topic: The exchange, and scale
summary: "A message goes in one datagram, and its copy takes the old way. What that gains, and where it lost."
---

# Direct delivery

Superseded: [direct delivery was removed](../decisions/removing-direct-delivery.md).

## The problem

`counts` on 60 nodes took 29.5 cores of 32, so every wake-up of an exchange queued for one. A handoff woke three threads, each with cold caches, and
[tuning those hops](../decisions/cold-handoffs.md) had given 4%. The nodes' code takes under 4 µs when it is warm, and 40 when it runs for one message at a time.
[Slack](slack.md) had shown that batches of 100 ms take six cores off, but it made every message wait that long.

## The design

The message goes in one datagram, and **a copy goes the old way, with slack.** The protocol, as it was then, has the rules.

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

## At full load

"Leave floods to the same receivers to the nodes", in turn with f7ed91f on a 32-core AMD machine that ran nothing else: 15 s on 60 nodes, and 10 s on 4. Every run held the rate and passed the gate, with no error.

| `counts` | the exchange's p50, ms | its p99 | any handoff's p99 | the nodes' cores | the workers' |
| --- | --- | --- | --- | --- | --- |
| 60 nodes, f7ed91f | 26, 15, 13 | 67, 42, 38 | 30, 19, 15 | 13.3, 13.9, 14.4 | 13.8, 14.2, 14.7 |
| **60 nodes** | 16, 8.4, 7.9 | 58, 27, 25 | 10, 3.6, 3.1 | 6.0, 5.8, 5.6 | 21.6, 21.9, 21.8 |
| 4 nodes, f7ed91f | 5.6, 4.8, 4.3 | 13, 9.7, 7.6 | 4.9, 3.0, 2.2 | 6.6, 6.8, 6.7 | 15.9, 16.0, 15.5 |
| **4 nodes** | 10, 8.1, 11 | 24, 20, 22 | 3.8, 3.1, 4.1 | 3.3, 3.4, 3.4 | 23.7, 23.6, 23.6 |

`handoffs` made 565,000, 613,000 and 540,000 a second, at 1.8 µs of the node's for each.

**On 60 nodes the p99 is 0.64 of f7ed91f's, on 28 cores. The targets, a third and 21, are missed.** We had expected 23 cores, from the Xeon. But here the workers took on nearly all that the nodes gave up.
A handoff costs 138 µs, where Python processes that only exchange [plain datagrams](../decisions/node-loop.md#where-a-handoffs-microseconds-go) took 74.

## On few nodes it lost

We guessed that a socket's wake-up draws the receiver to the sender's core, and away from its cache. Sleeping on an epoll of the socket drops that hint
("Try sleeping on an epoll of the door, behind a switch", removed in "Sleep on the bare socket again"). One build, on such a machine, for 10 s on 60 nodes and 8 s on 4:

| | 60 nodes: p50, p99 | cores | 4 nodes: p50 | p99 | cores |
| --- | --- | --- | --- | --- | --- |
| `--no-direct` | 17, 40 | 29.3 | 5.6, 6.8 | 11, 14 | 22.9, 23.3 |
| direct | 7.6, 24 | 28.1 | 8.5, 7.8 | 22, 18 | 27.1, 26.9 |
| direct, with the epoll | 17, 79 | 29.0 | 11, 11 | 38, 32 | 27.9, 26.8 |

**The guess was wrong.** On 4 nodes the interpreter had 26 to 27% of the machine in all three, and threads moved between cores no more often with datagrams. The kernel's share in the workers went from 13% to 29%, and in the nodes fell by 9.
A packet for each message simply costs more than a node that has a dozen messages for each of its packets.

So we tried having a node carry its workers' messages itself while they send 25,000 to 65,000 handles a second. **Those two edges are estimates.** We have only three points: datagrams win at 3,300 for each node, lose at 50,000, and win
in `handoffs`, whose nodes send 94,000 to 280,000. So the edges are fitted to our own loads.
**That rule lost too** ("Let a node carry the messages itself at rates where it batches well", removed in "Send datagrams at any rate again"). Its first series ran on a starved machine, and no run ended.
In the next, the p99 on 4 nodes was 26 and 17 ms, against 11 and 11 for f7ed91f, so it had mended little. The third round was starved. We guess that a worker with a door is still woken by a datagram, now its node's.
And `handoffs` fell from over 500,000 to 288,000 and 275,000 in two runs of three, probably because a node that has given up datagrams can't reach the rate at which it would take them up again.

So datagrams stay on at every rate. They win where one loop is full. On 60 hosts they cut the median and a handoff's tail, but [later runs](../runs/figures-with-direct-messages.md) did not repeat their gain in the exchange's p99. On a few busy hosts they lose, and `--no-direct` is quicker.

Left to try: opening no door in a cluster of a few hosts until a loop is full, a connected socket for busy pairs, one system call for the sleep and the read, and a cipher that is not set up for each datagram.

## What went wrong

| | how we knew | the rule now |
| --- | --- | --- |
| **Floods got slower.** Python's `relay` fell to 459,000 a second, from 705,000. The first rule sent a worker's messages through the nodes only beyond 50,000 a second, and a worker that sends datagrams never gets there. | Timing it | A second message to one receiver, with no sleep or gap of 1 ms between, counts twelve times. `relay` then made 788,000, which is the same within the noise. |
| **A flush raised `PeerGone` for a message that had been received.** Its receiver took "stop" and left, and the copy bounced. | Reading, and then a test that failed | What was taken stays noted after its receiver has gone. To know that a copy is still to come, the node notes the copies that come first too. |
| **A datagram overtook another sender's flushed message,** which was waiting behind a full ring. No promise forbids that, but programs can rely on it. | `messages/test_messages.py` | No datagram is taken while the mailbox has anything. |
| **A receiver whose ring was never empty** got every remote message 255 ms late. | A probe with a busy coordinator | It reads its socket each millisecond, and a datagram waits only for what was in the ring by then. 12 ms, as through the nodes. |
| **A stateful firewall** passed the datagrams of pairs that talk both ways, so every one-way message waited a window. | A probe with such a rule | Datagrams leave from another port, so none looks like an answer. |

## How it is checked

`moorings-sim seeds --direct` loses, repeats and delays datagrams, lets them cross every cut, and leaves word of them in rings that a crash destroys. It catches both a copy that is covered at once, and a view
that is installed before the rings are read. It has its own model of a worker, so the client's numbering is tested only with real processes. So is the race between a worker's write and the shutting of the directory, which no test forces.

`moorings check` uses datagrams as any program does, and says how many were taken. They go round its proxies, so its cuts and delays strike only the copies. The run that judges detours has `--no-direct` for that reason.
