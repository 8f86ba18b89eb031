# Bug 6050: fetches that wait for their turn take gigabytes outside the store

**Found by.** A model that tested the stores at their limits.

**How it shows.** A worker calls `fetch_async` on 60,000 values of 5 KB, while their owner is paused for 5 s. Its node takes 1.3 GB of heap, for 300 MB of values and a `--memory` of 512 MiB. With no pause, 100,000 took at least 0.67 GB. The test, in which both keepers are paused, measured 32 KB for each. The fetches succeed, unless the job's limit ends the node first.

**Cause.** By reading, every fetch that has room gets a pull at once, in `crates/daemon/src/store/copies.rs`. Each is a task, with a boxed request for each source that has room for a whole handshake. Repairs wait in a queue instead, and `fetch_many` keeps to 256.

**Not fixed.** A waiting fetch should be an entry in a queue, and become a task only at its turn. That moves the choice of a source and its clocks too, and was not built.

**Test.** `test_fetches_that_wait_for_their_turn_take_little`, in `tests/keeping/test_heap.py`, is expected to fail. It measures memory, so it is not strict.
