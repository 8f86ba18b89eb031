# Bug 3131: a worker's `mlockall` fills its node's store

**Found by.** A model that tested what it doubted in the design.

**How it shows.** A worker locks its memory, connects, puts nothing and exits. Its empty node of 32 MiB then has 132 times that.

**Cause.** The worker maps the node's whole sparse file as readable (`crates/shm/src/arena.rs`), so the kernel gives it every page. The node frees only what it has handed out.

**Fix.** A large shared mapping is made with no access, unlocked, and only then made readable. That costs two more system calls for each. A call after connecting is [bug 3611](3611-mlockall-after-connecting.md).

**Test.** `test_a_workers_mlockall_does_not_fill_its_nodes_store`, in `tests/handoffs/test_memory_after_faults.py`, failed before. It kills the worker as soon as the node is over its bound.
