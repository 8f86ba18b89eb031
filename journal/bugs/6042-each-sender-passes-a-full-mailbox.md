# Bug 6042: each sender gets one long message past a full mailbox

**Found by.** A model that tested stores and room at their limits.

**How it shows.** 24 workers each send 16 MiB to a busy root, whose store has 256 MiB. Twenty sends return, the root's own put raises `StoreFull`, and so do the other four sends after 45 s.

**Cause.** A sender learned that a mailbox was full only from the answer to a message of its own, and a body went ahead of that message.

**Fix.** [The receiver's host grants room before a body moves](../decisions/room-for-long-bodies.md). In the same scene 128 MiB are now unread, nothing fails, and all 24 arrive.

**Left.** [Bug 6381](6381-waiting-bodies-fill-their-senders-store.md).

**Tests.** `tests/messages/test_many_senders.py`, which has the corners too.
