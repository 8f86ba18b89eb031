# Bug 3895: a message that no other host has yet is lost with its sender's

**Found by.** The model that fixed [bug 3104](3104-an-unflushed-message-is-lost.md), of which it is what is left.

**How it shows.** A host dies just after `send` has returned, or within about 1.5 s if the receiver's host is silent. The receiver gets `PeerGone`, and what only the message held is freed.
The time is 1 to 3 s longer if [the first deputy](../superseded/deputies.md) is silent too or has no room, and has no limit if both are.

**Cause.** When `send` returns, the message is on one host. If that dies before another has the bytes, no survivor has them.

**Given up.** Only a `send` that waits can close that gap. It was tried as `send` and `flush`, on loopback and a busy machine. The median went from 29 and 31 µs to 315 and 365.
It also stops each sender for as long as any receiver's node is paused, and one that timed out there could not say that it had sent nothing, as promised.

**The longer gaps,** each measured on real processes:

| the message waits for | arrived before | now |
| --- | --- | --- |
| a paused receiver, whose deputy is paused too | 2 of 80 | all, by [a second deputy](../superseded/deputies.md#a-second-deputy) |
| a paused receiver, whose deputy has no room for the body | 0 of 1 | 1, likewise |
| a receiver that does not read, until `send` blocks | not run | 608 of 608 of 30 KB, and 170 of 170 of 200 KB |
| a paused receiver, behind 16 MiB of others | not run | lost: [bug 4111](4111-more-than-a-deputy-takes.md) |
| a put | not run | lost: [bug 4112](4112-a-message-behind-a-waiting-put.md) |

The third was a wrong guess of this page's. A throttled sender waits inside `send`, and its ring is still read, so there was nothing to mend.

**How it ended.** [Safe mail](../decisions/safe-mail.md) closed every longer gap, and `publish`, `dumps`, `close` and an exit now wait for earlier mail. What is left is the instant after a `send` that does not wait, which [the reference](../../docs/reference/api.md#when-a-message-is-safe) states.

**Test.** `test_a_message_outlives_a_host_that_dies_just_after_send`, in `tests/messages/test_delivery_under_faults.py`, is expected to fail. It used to close its sender, which now makes the message safe, so it no longer does.
