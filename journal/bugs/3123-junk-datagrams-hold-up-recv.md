# Bug 3123: junk datagrams keep `recv` from returning

**Found by.** A model that tested the path of the data.

**How it shows.** Three processes send junk to a worker's port faster than one thread rejects it. `recv(timeout=0.1)` takes over a second, with a message from its own host waiting.

**Cause.** `crates/client/src/session/arrivals.rs` reads until the socket is empty or 256 valid datagrams have come. Junk does not count, and it looks at no clock.

**Still open.** No fix has been tried. The suggested rule: each kind of wait has one budget in a call, which nothing restarts, and its error names what it waited for.

**Test.** `test_junk_datagrams_do_not_keep_recv_from_a_message_that_waits`, in `tests/faults/test_limits_of_waits.py`, is expected to fail. On busy cores the junk may come too slowly, so it is not strict.
