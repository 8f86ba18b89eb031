# Bug 5272: the nodes of one machine each count all its free memory

**Found by** reading [the overdraft](../decisions/overdrafts-and-moves.md), which listed it as a cost. It was not reproduced, since that needs a real limit on memory.

**How it would show.** A `LocalCluster` with `memory=` runs in a container that has little more. One node dies, and all the others overdraw at once. Room takes no memory until it is written,
so each still sees all that was free. Together they can pass the limit, and the kernel kills a process. Default memory is safe, since each store has a ceiling.

**Fix.** A node counts its share of what is free, by the number that already divides the default memory. So one repair can't take all of it, even if no other node wants any.

**What is left.** Nodes that are started by hand do not know of each other, and `add_node` does not raise the number.

**Test.** `what_is_free_is_the_least_that_any_limit_leaves_before_its_last_sixteenth`, in `crates/daemon/src/store/memory.rs`, with files that stand for a cgroup's.
