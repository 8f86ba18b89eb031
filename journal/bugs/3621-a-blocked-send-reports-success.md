# Bug 3621: a blocked `send` returns success after its receiver has gone

**Found by.** A tester's lead, shown by the model that fixed it.

**How it showed.** A `send` waited for a full receiver, which closed. The `send` returned, though its worker knew that nobody would get the message. A sender that then dropped its handle lost the value.

**Cause.** The news of a going ends the wait, and the call did not look for its receiver again.

**Fix.** It does, and so raises `PeerGone`, or waits for the name's next holder.

**Test.** `test_a_blocked_send_raises_if_its_receiver_goes` in `tests/messages/test_messages.py`.
