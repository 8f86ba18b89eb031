# Bug 110: a worker in a time namespace connected, but could never put

**How it showed.** With its boot clock an hour ahead, every call of a worker waited, and then blamed the registry. With the clock behind, it would have trusted a lease that had lapsed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The node wrote the lease by its own boot clock, and the worker compared it with its own.

**Fix.** The lease is written by the host's clock. Each side allows for its own offset, from `/proc/self/timens_offsets`.

**Cost.** The offset is read at `connect`. That fails in a process that is in one time namespace and has made another for its children, since the kernel then hides its own offset.

**Test.** `test_a_worker_whose_boot_clock_is_ahead_has_its_nodes_lease` in `tests/handoffs/test_memory_after_faults.py`.

**Attacked.** A second reader put workers ahead and behind, and nodes ahead, and each could put. But the file has the offsets of a process's *children*. A worker on the host's clock that had
made a namespace for them used theirs, and so could not put, or would have trusted a lapsed lease. That is mended: `test_a_worker_does_not_take_its_childrens_boot_clock_for_its_own`.

Another reader read that mend and ran its tests, and found nothing.
