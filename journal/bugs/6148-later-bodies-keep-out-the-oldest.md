# Bug 6148: later long messages keep out the oldest, and `recv` fails for good

**Found by.** A model that tested stress and scale, first with 700 senders and no fault.

**How it shows.** One long message is sent while its receiver's node is silent for 4 s. Then 24 more, which together are more than its store. Every `recv` raises `StoreFull`, and the receiver has nothing to drop.

**Cause.** The first body was put, so `recv` had to fetch it. The later ones went ahead of their messages and took the store to the end of its overdraft, and only a `recv` could free them.

**Fix.** [Unread bodies get only half of a store](../decisions/room-for-long-bodies.md). That is not enough where values take the rest, so a `recv` that must fetch a body also moves its worker's later ones out of the store.

**Test.** `test_later_bodies_do_not_keep_out_one_that_recv_must_fetch` in `tests/messages/test_many_senders.py`, with an empty store and a nearly full one.
