# Bug 6051: a long message fails behind others that are moving

**Found by.** A model that tested stores and room at their limits.

**How it shows.** Twelve hosts each send 32 MiB to a root with a store of 128 MiB and a link of 40 Mbit/s. The last two sends raise `StoreFull` after 45 s, though the root reads at once.

**Cause.** The receiver's host said nothing to a sender whose body waited for room, however the line moved.

**Fix.** Such bodies now [wait for a grant](../decisions/room-for-long-bodies.md), their hosts are told so, and that wait has no limit. All twelve arrive in 84 s, which is the link's own time.

**Left.** A body that has its grant, in a store that values fill, still has 45 s to get room.

**Test.** `test_a_sender_waits_for_its_receiver_beyond_the_limit_on_a_wait_for_room` in `tests/messages/test_many_senders.py`.
