# Bug 941: what a node sets aside for waiting messages has no bound

**How it showed.** A host of 128 MiB was half full, and one message of carried values waited there for room. Its sender sent 14 batches, each a third of a store, to that worker and to another on the same host, which read and dropped each.
The node grew by 43 MiB a batch, to 5.7 times `--memory`. P37 allows 2.25. No `send` waited or failed, and every message arrived once there was room.
If the two workers get different values, it takes 1.4 times. No fault is needed, and fe3c4e0 does the same.

**Found by.** A tester of the bound on memory. It is the cost of the fix for bug 342, and has the same cause as [bug 841](bug-841-set-aside-values-and-fetches-add-up.md).

**Cause.** `plan_room`, in `crates/daemon/src/copies.rs`, moves every movable value of a postponed message from the store to the heap. Nothing counts those bytes against later arrivals.

**Still open.** There was no time to try a fix.
Untried: while more than 32 MiB is enclosed, don't cover the handoff of a message that is held back just because its value happens to be here. The sender then keeps the bytes, and this copy can be dropped. Or count what is set aside towards throttling that sender.

**Test.** `test_what_is_set_aside_for_waiting_messages_is_bounded` in `tests/test_set_aside.py` is expected to fail. It stops as soon as the node passes the bound.
