# Bug 941: what a node sets aside for waiting messages had no bound

**How it showed.** A host of 128 MiB was half full, and one message of carried values waited there for room. Its sender sent 14 batches, each a third of a store, to that worker and to another on the same host, which read and dropped each.
The node grew by 43 MiB a batch, to 5.7 times `--memory`. P37 allows 2.25. No `send` waited or failed, and every message arrived once there was room.
If the two workers get different values, it takes 1.4 times. No fault is needed, and fe3c4e0 does the same.

**Found by.** A tester of the bound on memory. It is the cost of the fix for bug 342, and has the same cause as [bug 841](841-set-aside-values-and-fetches-add-up.md).

**Cause.** `plan_room`, in `crates/daemon/src/store/copies.rs`, moved every movable value of a postponed message from the store to the heap. Nothing counted those bytes against later arrivals.

**Fix.** Bytes had to be set aside because their handoffs had been covered, so the bound is on that (`protocol/copies.rs`). A host *vouches* for at most 96 MiB of the values of held-back parcels, in its store or beside it, and the last 32 MiB of that only for enclosures.
The handoffs of the rest are covered when their parcel is opened, or when they can be vouched for as they are set aside. Until then their senders keep them. So they are dropped in place of being set aside, and pulled again.
If that sender's host has been expelled, its messages end at the first that has lost a value in this way (`protocol/mail.rs`).

The invariant: a value is dropped only if no handoff of it to a waiting parcel is covered, and no parcel waits for bytes from a host that has been expelled. Below 64 MiB, nothing has changed.
Waiting parcels still keep no room, as bug 342 needs. Throttling the sender would give no bound, since messages that wait already can get their values later.

**Cost.** Beyond those 64 MiB, a message whose values have to leave the store has not arrived. Unless it was flushed, it can be lost with its sender's host, as it could have been had they never been there. Its sender keeps their room, and a drain of that host waits.
So full hosts that swap over 64 MiB of values that the other has already can now meet [bug 530](530-two-full-hosts-swap-messages.md) too. Values may be pulled twice. No format changed.

The 96 MiB, and about 1 kB of records for each waiting value, come on top of the store's 2.25 times, as all messages do. The first script now ends at 1.56 times `--memory`, with 136 MiB of heap.

**Test.** `test_what_is_set_aside_for_waiting_messages_is_bounded` in `tests/test_set_aside.py` fails without the fix, and now also reads every message. `test_the_rest_stays_with_its_sender` guards what was safe before, with a sender that lives and one that is killed, before or after its values must go.
A test in `protocol/copies.rs` has the limit, and one in `mail.rs` the expelled sender. In six runs, two senders sent about 290 MiB of shared values to three workers on a full host of 64 MiB, and one was killed, paused or closed. Only the killed one's last messages were lost, and nothing was left.
The simulator and the models never set a value aside.

**Attacked.** A tester reran the first script, which ends at 1.52 times `--memory`, and saw the new test of the bound fail without the fix. With seven messages waiting, every `flush` and addressed `dumps` timed out, as on the old code, so nothing confirmed was lost; a closed sender lost nothing. The costs are real, in one run each: a killed sender's host lost four of seven unflushed messages, and a drain of it was still waiting after 6 s, where the old code did neither. Two hosts of 508 MiB that swap 368 MiB, with 128 MiB of it there already, now hang in two runs of two, where the old code ended (bug 1220).
