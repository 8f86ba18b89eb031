# Bug 3125: a put waits 40 s for room, and not 20

**Found by.** A model that tested a record of clients' calls against the promises.

**How it shows.** The backup host is full. A worker sends the future of a `put_async`, and then puts.

**Cause.** `restart_if_held_back`, in `crates/daemon/src/workers/call_handler.rs`, starts the later put's 20 s afresh for as long as the sent put lacks room.

**Still open.** No fix has been tried. The suggested rule: each kind of wait has one budget in a call, which nothing restarts, and its error names what it waited for.

**Test.** `test_a_put_behind_one_that_was_sent_waits_20_s_for_room`, in `tests/faults/test_limits_of_waits.py`, is expected to fail.
