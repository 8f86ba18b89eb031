# Bug 6262: senders on the receiver's own host starve all others

**Found by.** A model that attacked the fix of [bug 6042](6042-each-sender-passes-a-full-mailbox.md), which caused it.

**How it shows.** Twelve workers of a collector's own host send it 4 MiB each in a loop. Another host's message of 100 KB never comes, though the collector reads all the time.

**Cause.** A body from the same host is in the store already, so it never waited. But it was counted as unread, to keep the others from overfilling the store. Whoever passes a line and counts against it can starve it.

**Fix.** Such bodies are not counted. They are held to the store's capacity, as they always were ([6381](6381-waiting-bodies-fill-their-senders-store.md)).

**Test.** `test_senders_on_the_receivers_own_host_hold_up_no_other` in `tests/messages/test_many_senders.py`.
