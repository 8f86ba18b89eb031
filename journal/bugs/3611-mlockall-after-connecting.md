# Bug 3611: `mlockall` after connecting fills the node's store

**Found by** the model that fixed [bug 3131](3131-mlockall-fills-the-store.md).

**How it shows.** A worker connects, and then calls `mlockall` with `MCL_CURRENT`. Its empty node gets gigabytes.

**Cause.** The kernel brings in every page of every readable mapping, and no flag exempts one. With `MCL_ONFAULT` it does not.

**Given up.** An attempt mapped the store with no access, which `mlockall` passes over, and made a part readable when the worker was first lent something there.
The test still failed: the worker's rings and its table of pins are sparse too, and take 128 MiB each. Every call passes through those, so a change there is neither small nor sure.
The attempt was undone, since the byte after a fetched array could be unreadable. A library that reads a little past the end would have crashed.

**Test.** The case `after` of `test_a_workers_mlockall_does_not_fill_its_nodes_store`, in `tests/handoffs/test_memory_after_faults.py`, is expected to fail.
