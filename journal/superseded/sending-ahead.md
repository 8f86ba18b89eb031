---
topic: Moving and keeping bytes
summary: "Answering a pull before it is made, and measuring a small gain in much noise."
---

# Sending the bytes with the handle

*This guess was removed when a put could [name its consumer](../decisions/aimed-puts.md). It is last in 84e6679.*

[Fetching ahead](fetching-ahead.md) starts a pull as soon as a handle arrives. The request still has to go back to the owner and wake it, which
[the timestamps](../decisions/exchange-latency.md#a-second-look-at-each-step) put at 0.25 ms of 3.2. On a real network it is a whole round trip.

| how | why not |
| --- | --- |
| Put the bytes in the message | They would stand in front of every other message on the link, and be kept until acknowledged. |
| A connection of its own, and room set aside on arrival | Two more sockets for each peer, and room for bytes that nobody asked for. |
| **Answer before the question, on the connection where it will be asked** | Chosen, and the only one built. |

The source writes the value on the bulk connection that the peer used last. The bytes wait in the socket. If the next request there is for all of that value, they are its reply.
If not, the puller skips them. Both ends apply that one rule, so there is no race to settle, and the pull, its checksums, its hedging and the protocol are as they were.
A connection that is left with such bytes in it is closed within 5 s.

The sender does not know whether its receiver will fetch. It goes by what its own workers do with handles from the same line of code, since hosts mostly run the same program.
That needs no new messages. A value is sent ahead once at most, so that [a popular one](../decisions/broadcast.md) is still passed along a line.

## Measuring it on a noisy machine

Whole runs differed by a factor of two within minutes, so comparing them could not show a gain of a tenth. We switched the change on and off within one run instead, by
the value's serial or four times a second, in a build with timestamps that was not kept. Both halves then suffer the same noise. All on 32 shared Intel cores, in ms:

| | exchanges in each half | from the put's return to the last byte read: p50, without → with | p90 | p99 |
| --- | --- | --- | --- | --- |
| 8 nodes, first try | 335 | 1.14 → 1.10 | 1.82 → 1.87 | 2.95 → 3.69 |
| 8 nodes, asking the owner first | 536 | 0.92 → 0.88 | 1.36 → 1.31 | 2.15 → 2.63 |
| 20 nodes, with [huge pages](../decisions/huge-pages.md) | 1,678 | 1.50 → 1.27 | 2.41 → 2.05 | 4.0 → 3.7 |
| 60 nodes at half the load, the same | 1,335 | 1.69 → 1.57 | 3.41 → 3.16 | 8.6 → 8.3 |

- **The first try wasted half of what it sent.** We had forgotten that half the hosts ask the backup first. The message now says that the bytes are on their way.
- **The second gained almost nothing, and we meant to remove it.** The request's round trip had been hiding the puller's page faults, as we now think, and sending ahead only uncovered them.
  Looking into those faults showed that the stores had hardly any huge pages.
- The whole wait went from 3.45 to 3.18 ms in the third row. In the fourth it was level, 3.95 and 3.98, because the puts happened to be slower in that half.
- **A wider receive window gained nothing.** A connection that has carried little has a small one, so we widened it from the start on half the nodes: 1.28 ms from arrival to the last byte read, against 1.29.
- The backup's request already arrives about when the first bytes have been copied, so we don't send ahead to it.

## What it costs

A wrong guess moves up to 4 MiB for nothing, and the next pull on that connection waits for the rest of it. If no pull comes, the connection is closed, and the next needs a handshake.
A source that lost a race with another used to be left without a connection too. It is now dialed again when that pull ends.
A host that only produces never learns, and sends nothing ahead.

A second reader found that unread bytes [kept memory from coming back](../runs/bugs.md). They could then lie for 10 s, which with that cure left only a second of the 15 to spare, so it is now 5.
