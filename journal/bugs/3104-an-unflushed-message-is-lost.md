# Bug 3104: a message is lost with its sender's host, long after `send` returned

**Found by.** A model that tested what the project's own records admit.

**How it showed.** A worker sends the only handle to a value, and drops it. Its node, which keeps no copy, is killed. The receiver gets `PeerGone`, and the value is freed on keepers that live. The gap is about 0.2 s for a pair that has gone direct. For a body of over 32 KiB it lasts as long as the receiver's node is paused.

**Cause.** Until it arrives, a message is only in its sender's node. The copy of a direct one waits there for up to a `--window`, and its datagram is void in the next view. A long body has no backup, and is pulled from the sender's node.

**Fixed: the window.** The copy of a direct message waits only if it has no handles. So such a message leaves its host at once. That gives up the nodes' batching of those copies, which is what [direct delivery](../superseded/direct-delivery.md) had saved them.
`test_a_direct_message_with_a_handle_waits_for_no_window` shows it.

**Cost.** Three runs each of `moorings bench counts --duration 8`, in turn, on 32 idle cores:

| | thousands of handoffs a second | the nodes' cores | the exchange's p99, ms |
| --- | --- | --- | --- |
| before | 197, 200, 200 | 6.4, 5.5, 5.7 | 112, 27, 36 |
| after | 189, 189, 190 | 13.1, 13.2, 13.0 | 1,521, 195, 152 |
| after, with `--no-direct` | 200, 200, 196 | 13.1, 13.1, 12.7 | 39, 48, 111 |

That is an eighth of a core more for each host. But with all 60 on one machine the cores run out, so **the stand-in no longer holds its rate with default settings.**
To send no datagram with a handle in it should give about the last row. That was not built.

**Fixed: a receiver that is paused, cut off or full.** This was first given up. Pushing long bodies would not have helped: of 300 short messages of 30 KB to a paused node, 7 outlived their sender's, which is what the sockets held.
Now such mail also goes to [a deputy](../superseded/deputies.md). What is left is [bug 3895](3895-a-message-that-has-not-left-its-host.md).

**Test.** `test_a_long_message_to_a_paused_host_outlives_its_senders_host`, in `tests/messages/test_delivery_under_faults.py`, and the two after it. Without the fix, 2 of the second one's 80 messages arrived.
