# Bug 3123: junk datagrams keep `recv` from returning

**Found by.** A model that tested the path of the data.

**How it shows.** Three processes send junk to a worker's port faster than one thread rejects it. `recv(timeout=0.1)` takes over a second, with a message from its own host waiting.

**Cause.** `crates/client/src/session/arrivals.rs` reads until the socket is empty or 256 valid datagrams have come. Junk does not count, and it looks at no clock.

**Fix.** One look at the socket makes at most 256 reads, whatever they bring. Every message also has a copy through the nodes, so nothing depends on the rest.

**Test.** `test_junk_datagrams_do_not_keep_recv_from_a_message_that_waits`, in `tests/membership/test_waits.py`. On busy cores the junk may come too slowly to show the bug.
