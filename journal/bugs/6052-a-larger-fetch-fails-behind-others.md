# Bug 6052: a fetch fails in a moving line because it is larger than those ahead

**Found by.** A model that tested the stores at their limits.

**How it shows.** A reader's store of 128 MiB is 85% full, and its link has 40 Mbit/s. Nine threads each fetch 20 MiB and let go, and a tenth fetches 80 MiB. That one raises `StoreFull` after 20 s, though it would have had room at its turn. The same bytes as four values of 20 MiB wait for 40 s, and succeed.

**Cause.** `crates/protocol/src/calls/fetch.rs` takes a fetch to wait for other hosts, and not for room, only if the bytes now arriving are at least its own size. But `Room::Fetched` admits any one value once the store is back under a quarter beyond its capacity.

**Not fixed.** The line for room should tell a waiter when it gets nearer the front, and that should give it time. It was not built.

**Test.** `test_a_fetch_waits_its_turn_for_room_behind_smaller_ones`, in `tests/fetches/test_slow_links.py`, is expected to fail. It depends on the order of the fetches, so it is not strict.
