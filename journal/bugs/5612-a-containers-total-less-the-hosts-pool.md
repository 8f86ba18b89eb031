# Bug 5612: a container's total, less the host's pool

**Found by** a model that read the fix of [bug 5011](5011-the-default-store-counts-memory-that-it-cannot-have.md). It was never released, and was not seen in a real container.

**Cause.** That fix takes `Hugetlb` from `MemTotal`. A container that rewrites `/proc/meminfo` may show its own total beside the whole host's pool. The difference is then nothing, and the default store is the smallest possible.

**Fix.** A pool that is as large as the total can't be a part of it, and is ignored. A smaller one is still taken off, which errs on the safe side.

**Test.** `a_pool_that_is_larger_than_the_total_is_no_part_of_it` in `crates/daemon/src/store/memory.rs`.
