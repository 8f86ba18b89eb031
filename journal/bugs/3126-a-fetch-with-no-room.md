# Bug 3126: a fetch with no room waits too long, and blames other hosts

**Found by.** A model that tested the path of the data.

**How it shows.** A worker on a host of 64 MiB fetches 200 MiB, which can never fit. After 85 s it gets `Unavailable`, which means that trying again may work.

**Cause.** `crates/daemon/src/workers/calls.rs` gives every fetch the time of a transfer, even while it is not admitted. Only `Waiting::Room` gives `StoreFull`.

**Still open.** No fix has been tried. The suggested rule: each kind of wait has one budget in a call, which nothing restarts, and its error names what it waited for.

**Test.** `test_a_fetch_with_no_room_on_its_own_host_raises_store_full`, in `tests/faults/test_limits_of_waits.py`, is expected to fail. It gives a short timeout, and so judges only the error.
