# Bug 530: two full hosts that swap carried values wait for each other

**How it showed.** Two hosts of 4 MiB each sent the other a message of 240 carried values of 16 kB, and dropped their own. No worker held anything, and neither message ever came.

**Found by.** A tester of the fix for [bug 342](342-messages-that-share-values.md). This form is older than that fix. Two others that the fix brought are on its page.

**Cause.** A sender kept a message's carried values until they were in the receiver's store. A message gets room for all of them or for none, and that room was what the other message's values had.

**Fix.** A carried handoff is covered as soon as its bytes are on the receiver's host, in the store or beside it (`protocol/copies.rs`). That frees its sender's room. Such bytes are never dropped while their parcel waits.

**Cost.** The only copy of a carried value can be outside the store, until its message has room. No format changed.

**Test.** `test_two_hosts_swap_messages_that_nearly_fill_them` in `tests/puts/test_waiting_for_room.py`. Its case with stores of 4 MiB fails without the fix.

**Still open.** A host takes only 32 MiB of enclosures beside its store. If neither message fits even when that much has left each sender, both wait until a worker makes room. The test's case with stores of 80 MiB shows it, and is expected to fail.
By reading, that includes a case that ended before bug 342's fix: messages of over 32 MiB but under a quarter of the store, between hosts that held fetches have taken beyond their size.
That fix stays, since what it mended could happen with far fewer values. Untried: let a sender move the values that only its outgoing parcels hold out of its store, and serve them from there.

**Tried and undone.** A host that waited for a peer to take its own values pulled a waiting message's, and set them aside. That mended two hosts and a ring of three, but not [all to all](840-full-hosts-that-all-send-to-all.md), and [broke the bound on memory](841-set-aside-values-and-fetches-add-up.md).

**Attacked.** A tester reran the first script, which passes. In seven runs with covered bytes beside a full store, and their sender killed, drained or closed, no message that had arrived was lost. The swap of over 32 MiB each way was not tried.

**Attacked again.** A tester reran the three forms of the first script, which pass, and saw both tests fail without the fix. Rings, a scatter and three hosts that all send to all ended with the right bytes, the ring and the three also with a host paused. Two loads beside kills, expulsions and drains lost none of 2,309 messages.
But four or five nearly full hosts that all send to all still wait for ever (bug 840). And what is set aside does not count against later fetches, so a node that owed one small value to a paused peer reached 4.5 times `--memory`, where it had been 2.6 (bug 841).

**Gone.** [Carried bytes now live in the handle](../decisions/carried-in-the-handle.md). The case passes, in `tests/puts/test_waiting_for_room.py`.
