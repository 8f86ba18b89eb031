# Bug 6141: a node keeps memory for every worker that has closed

**Found by.** A model that tested stress and scale.

**How it shows.** Workers connect and close, as the tasks of a pool do. The node's heap grows by about 1,350 bytes for each, from 3 MB to 89 MB after 64,000, and never comes back. Its chores walk that table, so it gets slower too. Workers that crash leave nothing.

**Cause.** By reading, `Call::Leave` first removes the worker's entry in `Calls::by_worker`, and then waits for its mail, which makes the entry again. `Calls::close`, in `crates/daemon/src/workers/calls.rs`, leaves that empty map behind.

**Not fixed.** It was left for worse bugs, and no fix was tried. Removing the map with its last call, once the worker is no member, should do.

**Test.** `test_workers_that_have_closed_leave_nothing`, in `tests/keeping/test_heap.py`, is expected to fail. It measures memory, so it is not strict.
