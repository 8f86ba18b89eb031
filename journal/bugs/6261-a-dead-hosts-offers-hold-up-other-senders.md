# Bug 6261: a dead host's offers hold up every other sender's long messages

**Found by.** A model that attacked the fix of [bug 6042](6042-each-sender-passes-a-full-mailbox.md), which caused it.

**How it shows.** A host dies while eight of its bodies wait in a root's line. The root reads all that it has, and a healthy host's send of 100 KB then waits for 30 s.

**Cause.** As the root read, the dead host's offers were granted. Their bytes never came, and they counted as unread until its expulsion. The design had assumed that a grant always becomes a message that the receiver can read.

**Fix.** A grant that has had neither bytes nor its message for a second does not count, until it has. That covers a paused sending worker too. While a host's bytes have stopped, its other offers stay in line, or their pulls would fill the store.

To count only bodies whose messages have come would have needed no clock. But then every offer of a gather's first instant is granted, which is 6042 again.

**Cost.** If half of a store was on its way from a host that falls silent, others' long messages to that receiver wait for up to about a second.

**Test.** `test_the_offers_of_a_silent_host_hold_up_no_other` in `tests/messages/test_many_senders.py`.
