# Bug 3104: a message is lost with its sender's host, long after `send` returned

**Found by.** A model that tested what the project's own records admit.

**How it shows.** A worker sends the only handle to a value, and drops it. Its node, which keeps no copy, is killed. The receiver gets `PeerGone`, and the value is freed on keepers that live. The gap is about 0.2 s for a pair that has gone direct. For a body of over 32 KiB it lasts as long as the receiver's node is paused.

**Cause.** Until it arrives, a message is only in its sender's node. The copy of a direct one waits there for up to a `--window`, and its datagram is void in the next view. A long body has no backup, and is pulled from the sender's node.

**Still open.** No fix has been tried. The suggested rule: a message with handles outlives its sender's host as soon as the network allows, whatever its length or its receiver's state. Perhaps only a `send` that waits can close the last instant.

**Test.** `test_a_long_message_to_a_paused_host_outlives_its_senders_host`, in `tests/faults/test_unflushed_messages.py`, is expected to fail. It has the paused receiver, since the short gap is a race.
