# Bug 3125: a put waits 40 s for room, and not 20

**Found by.** A model that tested a record of clients' calls against the promises.

**How it shows.** The backup host is full. A worker sends the future of a `put_async`, and then puts.

**Cause.** `restart_if_held_back`, in `crates/daemon/src/workers/call_handler.rs`, starts the later put's 20 s afresh for as long as the sent put lacks room.

**Fix.** The restart is gone. It was there so that a put which stood aside gets a try of its own once the earlier one has failed, so a put that is still held back is spared for 2 s past its deadline.

**Cost.** Such a put then gets one try, and not 20 s more.

**Test.** `test_a_put_behind_one_that_was_sent_waits_20_s_for_room`, in `tests/membership/test_waits.py`.
