# Bug 6381: long messages that wait fill their senders' own store

**Found by.** The model that fixed [bug 6042](6042-each-sender-passes-a-full-mailbox.md). It is what that fix leaves.

**How it shows.** Many workers of one host each send a long message to a busy receiver, and together those are more than that host's store. The last of them, and puts there, raise `StoreFull` after 20 s, where they should wait for the receiver. It is the same if the receiver is on that host too. Nothing is lost, and it ends when the receiver reads.

**Cause.** A body is copied into its sender's store before [its receiver's host is asked for room](../decisions/room-for-long-bodies.md).

**Not fixed.** To ask first would add a round trip to every long message, and one just over 32 KiB is already slow for that reason. It could be asked only for large ones, or in a store that is over half full. That needs a grant with no bytes behind it, and was not built.

**Test.** `test_senders_wait_though_their_bodies_are_more_than_their_own_store`, in `tests/messages/test_many_senders.py`, is expected to fail.
