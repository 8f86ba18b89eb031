# Bug 3611: `mlockall` after connecting fills the node's store

**Found by** the model that fixed [bug 3131](3131-mlockall-fills-the-store.md).

**How it shows.** A worker connects, and then calls `mlockall` with `MCL_CURRENT`. Its empty node gets gigabytes.

**Cause.** The kernel brings in every page of every readable mapping, and no flag exempts one. With `MCL_ONFAULT` it does not.

**Open.** The file would have to grow only as the store does, since pages beyond its end are passed over. Workers, their locks and the janitor all take its length for fixed, and it is sealed. That was not tried.

**Test.** The case `after` of `test_a_workers_mlockall_does_not_fill_its_nodes_store`, in `tests/operations/test_locked_memory.py`, is expected to fail.
