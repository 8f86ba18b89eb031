# Bug 165: small values that were sent to a full host took its node far past `--memory`

**How it showed.** Five workers sent lists of carried handles to a full host with a store of 64 MiB. Its node took 335 MB more, outside the store. Enough senders would have had it killed.

**Found by.** A second reader of the fix for bug 11.

**Cause.** The fix for [bug 11](011-carried-value-in-flight.md) keeps a carried value's bytes in the node's own memory until the store has room. Back-pressure counts parcels and not bytes, and begins only after each sender's first.

**Fix.** A node keeps at most 32 MiB of such bytes. It drops any more, and pulls them when there is room. Their sender holds them until then, as it does for a crowded link, and `flush` and `drain` wait for them.

**Cost.** On a host where 32 MiB already wait for room, a message with carried values has not arrived until they have been pulled. Unless it is flushed, it can be lost with its sender's host.

**Test.** `test_carried_values_that_find_a_host_full_wait_with_their_senders`, in `tests/handoffs/test_carried_values.py`, found 173 MB in the node without the limit. `only_so_many_enclosures_wait_for_room_and_the_rest_are_pulled`, in `protocol/copies.rs`, checks that the allowance comes back.

**Attacked.** Another reader had three hosts send some 25,000 carried values, a part of them shared, to a 16 MiB host that was filled and emptied while nodes were paused at random. Every message came in order with the right bytes, and all was freed.
