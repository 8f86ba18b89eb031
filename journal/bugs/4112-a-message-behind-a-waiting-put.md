# Bug 4112: a message behind a waiting put is lost with its sender's host

**Found by.** The model that gave [bug 3895](3895-a-message-that-has-not-left-its-host.md) a second deputy. It was part of that bug.

**How it shows.** A worker sends a `put_async` future whose backup has no room, and then a saved handle. Its host dies 3 s later. The receiver, which answered all along, gets `PeerGone` and neither message.

**Cause.** A message waits on its sender's node for its puts, and later ones to that receiver wait behind it. They have no number yet, so no deputy is given them.

**Open. No fix was built,** for want of time. The node could give the receiver's host a provisional copy of each, with a failed handle for every open put, to be opened only if the sender's host is expelled.
That needs a second numbering, a way to withdraw the copies, and rules for direct messages.

**Fixed,** by [safe mail](../decisions/safe-mail.md#futures). The message leaves at once and waits on its receiver's node, so it needs no second numbering.

**Test.** `test_a_message_behind_a_waiting_put_outlives_its_senders_host`, in `tests/messages/test_delivery_under_faults.py`.
