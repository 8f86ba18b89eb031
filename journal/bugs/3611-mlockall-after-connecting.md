# Bug 3611: `mlockall` after connecting fills the node's store

**Found by** the model that fixed [bug 3131](3131-mlockall-fills-the-store.md).

**How it shows.** A worker connects, and then calls `mlockall` with `MCL_CURRENT`. Its empty node gets gigabytes.

**Cause.** The kernel brings in every page of every readable mapping, and no flag exempts one. With `MCL_ONFAULT` it does not.

**Fixed in part.** A worker maps the store with no access, which `mlockall` passes over, and makes a part readable when it is first lent something there. That is one system call for each of at most 1,024 parts.

**Given up.** The attempt did not make the first test pass. The worker's rings and its table of pins are sparse too, and take 128 MiB each. The node was still over `--memory` 15 s after the worker had gone, probably by that table. Free pages in the parts that it had used are brought in as well.
The second mapping, which a processor with protection keys gets, is unchanged, and was not tested.
The rings and the table would have to be opened part by part too. Every call passes through those, so that is neither small nor sure, and it was not tried.

**Test.** `test_mlockall_passes_over_the_store_that_a_worker_has_not_used`, in `tests/operations/test_locked_memory.py`. The case `after` of `test_a_workers_mlockall_does_not_fill_its_nodes_store` is expected to fail.
