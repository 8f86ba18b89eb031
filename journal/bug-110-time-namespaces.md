# Bug 110: a worker in a time namespace connected, but could never put

**How it showed.** With its boot clock an hour ahead, every call of a worker waited, and then blamed the registry. With the clock behind, it would have trusted a lease that had lapsed.

**Cause.** The node wrote the lease by its own boot clock, and the worker compared it with its own.

**Fix.** The lease is written by the host's clock. Each side allows for its own offset, from `/proc/self/timens_offsets`.

**Cost.** None. The offset is read at `connect`.

**Test.** `test_a_worker_whose_boot_clock_is_ahead_has_its_nodes_lease` in `tests/test_unusual_workers.py`.
