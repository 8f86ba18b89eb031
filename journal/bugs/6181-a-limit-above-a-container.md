# Bug 6181: a limit on memory above a container is missed

**Found by.** A model that read the code for what it assumes of its surroundings.

**How it shows.** Under version 1 of control groups, a job has a limit, and its container sees only its own group, which has none. The default store is then half of the host, and the job is killed as that fills.

**Cause.** The node read the limits of the groups that it could see. The kernel gives the inherited one as `hierarchical_memory_limit`, in `memory.stat`.

**Fix.** The topmost group in sight has the lesser of the two. What the job uses outside the container still can't be seen, and version 2 shows no inherited limit at all.

**Test.** `a_limit_that_a_container_inherits_counts`, in `crates/daemon/src/store/memory.rs`, reads such files. No real control group was tried.
