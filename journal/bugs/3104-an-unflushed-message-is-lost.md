# Bug 3104: a message is lost with its sender's host, long after `send` returned

**Found by.** A model that tested what the project's own records admit.

**How it shows.** A worker sends the only handle to a value, and drops it. Its node, which keeps no copy, is killed. The receiver gets `PeerGone`, and the value is freed on keepers that live. The gap is about 0.2 s for a pair that has gone direct. For a body of over 32 KiB it lasts as long as the receiver's node is paused.

**Cause.** Until it arrives, a message is only in its sender's node. The copy of a direct one waits there for up to a `--window`, and its datagram is void in the next view. A long body has no backup, and is pulled from the sender's node.

**Fixed: the window.** The copy of a direct message waits only if it has no handles. So such a message leaves its host at once. That gives up the nodes' batching of those copies, which is what [direct delivery](../direct-delivery.md) had saved them.
`test_a_direct_message_with_a_handle_waits_for_no_window` shows it.

**Cost.** Three runs each of `moorings bench counts --duration 8`, in turn, on 32 idle cores:

| | thousands of handoffs a second | the nodes' cores | the exchange's p99, ms |
| --- | --- | --- | --- |
| before | 197, 200, 200 | 6.4, 5.5, 5.7 | 112, 27, 36 |
| after | 189, 189, 190 | 13.1, 13.2, 13.0 | 1,521, 195, 152 |
| after, with `--no-direct` | 200, 200, 196 | 13.1, 13.1, 12.7 | 39, 48, 111 |

That is an eighth of a core more for each host. But with all 60 on one machine the cores run out, so **the stand-in no longer holds its rate with default settings.**
To send no datagram with a handle in it should give about the last row. That was not built.

**Given up: a receiver that is paused or cut off, and the last instant.** When `send` returns, the message is on one host. If that dies before another has the bytes, no survivor has them. So only a `send` that waits can close the gap.

| option | result |
| --- | --- |
| Push a long body, as a short one is pushed. | We tried what that could give, with short ones. Of 300 messages of 30 KB to a paused node, 7 outlived their sender's: what the sockets held. It would only move the limit from 32 KiB to about 200 KB, so it was not built. |
| Every `send` waits for the receiver's host. | Tried as `send` and `flush`, on loopback and a busy machine. The median went from 29 and 31 µs to 315 and 365. It also stops each sender for as long as any receiver's node is paused, and one that timed out there could not say that it had sent nothing, as promised. |
| Keep unconfirmed messages on a third host. | Not built. It would work, but it is a replicated mailbox, with its own order, holds and part in expulsions. |

The guides now say that only `flush` confirms a message.

**Test.** `test_a_long_message_to_a_paused_host_outlives_its_senders_host`, in `tests/faults/test_unflushed_messages.py`, is expected to fail. It has the paused receiver, since the short gap is a race.
