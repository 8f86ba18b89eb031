# Bug 3126: a fetch with no room waits too long, and blames other hosts

**Found by.** A model that tested the path of the data.

**How it shows.** A worker on a host of 64 MiB fetches 200 MiB, which can never fit. After 85 s it gets `Unavailable`, which means that trying again may work.

**Cause.** `crates/daemon/src/workers/calls.rs` gives every fetch the time of a transfer, even while it is not admitted. Only `Waiting::Room` gives `StoreFull`.

**Fix.** The chores note since when a fetch has had no room. After 20 s, or at its caller's timeout, it raises `StoreFull`. One that could never fit does so at once.
The first attempt also counted a fetch that only gives way to a large put on a host that spills. A reader with short timeouts then got `StoreFull` from a store that was nearly empty, and `test_readers_do_not_keep_a_large_put_out_of_a_host_that_spills` failed. That pause no longer counts.

**Cost.** A fetch whose room would have come after 20 s now fails, and must be repeated.

**Test.** `test_a_fetch_with_no_room_on_its_own_host_raises_store_full` and `test_a_fetch_waits_20_s_for_room`, in `tests/membership/test_waits.py`.
