# Bug 530: two full hosts that swap carried values wait for each other

**How it showed.** Two hosts of 4 MiB each sent the other a message of 240 carried values of 16 kB, and dropped their own. No worker held anything, and neither message ever came.

**Found by.** A tester of the fix for [bug 342](bug-342-messages-that-share-values.md). This form is older than that fix. Two others that the fix brought are on its page.

**Cause.** A sender kept a message's carried values until they were in the receiver's store. A message gets room for all of them or for none, and that room was what the other message's values had.

**Fix.** A carried handoff is covered as soon as its bytes are on the receiver's host, in the store or beside it (`protocol/copies.rs`). That frees its sender's room. Such bytes are never dropped while their parcel waits.

**Cost.** The only copy of a carried value can be outside the store, until its message has room. No format changed.

**Test.** `test_two_hosts_swap_messages_that_nearly_fill_them` in `tests/test_waiting_for_room.py`. Its case with stores of 4 MiB fails without the fix.

**Attacked.** A tester reran the first script, which passes. In seven runs with covered bytes beside a full store, and their sender killed, drained or closed, no message that had arrived was lost. The swap of over 32 MiB each way was not tried.

**Over 32 MiB.** A host takes only 32 MiB of enclosures beside its store. If neither message fitted even when that much had left each sender, both still waited.
Now a host whose message has lacked room for 250 ms, and whose own carried values a peer has yet to take, pulls that message's values a few at a time and sets them aside (`daemon/copies.rs`).
Every host in such a circle is one of those, and each value that it takes frees its sender's room. Those of the peers that it waits for go first.

It costs memory: the store and what is beside it can come to 2.25 times `--memory`, besides the 32 MiB. That is enough for any two stores' worth in a circle, but other senders' messages share it.
While they pass, those values take a sixteenth of the store from the room for fetches. The test's case with stores of 80 MiB, and `test_three_hosts_pass_such_messages_round`, fail without this.
