# Bug 3895: a message that no other host has yet is lost with its sender's

**Found by.** The model that fixed [bug 3104](3104-an-unflushed-message-is-lost.md), of which it is what is left.

**How it shows.** A host dies just after `send` has returned, or within about 1.5 s if the receiver's host is silent. The receiver gets `PeerGone`, and what only the message held is freed.
The time is longer while [the deputy](../deputies.md) is silent too or has no room, or the message waits for a put, or behind a full receiver or link.

**Cause.** When `send` returns, the message is on one host. If that dies before another has the bytes, no survivor has them.

**Given up.** Only a `send` that waits can close that gap. It was tried as `send` and `flush`, on loopback and a busy machine. The median went from 29 and 31 µs to 315 and 365.
It also stops each sender for as long as any receiver's node is paused, and one that timed out there could not say that it had sent nothing, as promised.

The longer times could be shortened, by a second deputy and by reading a throttled sender's ring. Neither was tried.

**Test.** `test_a_message_outlives_a_host_that_dies_just_after_send`, in `tests/faults/test_unflushed_messages.py`, is expected to fail.
