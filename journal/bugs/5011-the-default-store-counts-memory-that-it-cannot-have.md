# Bugs 5011 to 5013: the default store counts memory that it can't have

**Found by** a model that tried the settings of real sites.

**How it showed.** The kernel killed a process, or a node aborted, before any put raised `StoreFull`.

**Cause.** The default was half of `MemTotal`. That includes a pool of reserved huge pages (5011) and the NUMA domains that a cpuset forbids (5012). And where overcommit is forbidden, all programs together may have only the commit limit (5013).

**Fix.** The default is half of the least of those too. Under a strict limit, memory also counts as short once a tenth of that limit is left.
The scenes of the last two pass in Debian's 6.1 kernel under QEMU, and CI checks them against files that say so. If other programs use up a strict limit, a node's own allocation can still fail and abort it.

**Tests.** `test_the_default_leaves_out_the_hosts_pool_of_huge_pages` in `tests/keeping/test_memory.py`, and those of `crates/daemon/src/store/memory.rs`.
