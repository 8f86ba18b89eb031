# Bug 32: a child that closed its descriptors read another value's bytes

**How it showed.** A forked child closed every descriptor above 2, as a daemon does. When its parent let go of an array, the child's copy turned into the next value.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only a pipe told the node that the child lived, and only a descriptor kept its pages should the node die. The same was true of a worker's own
socket. But an array lasts as long as its mapping.

**Fix.** Both are now locks that a mapping holds (`Anchor`), so they end with the process's memory and no sooner. A worker always has a *mark*, a lock on one byte of a
file of the node's (`shm/marks.rs`). A fork passes it to the child, tells the node which pins go with it, and takes the next. The node keeps those until nobody
has the mark (`daemon/heirs.rs`). When a worker's socket closes, all its pins are kept for its present and later marks, which covers a worker that closed its own
descriptors. The library also checks that a number still means the store before it maps, locks or frees through it.

**Cost.** The welcome has a fifth descriptor and the marks' numbers, `Fork` lists its pins, and `NextMark` is new. A worker has one more descriptor.
The node learns of a child's end by looking, 256 children every 200 ms. A node needs `/proc`. In a worker without it, all children share one mark, so what they
inherit stays until the worker and the last of them have ended.

**Test.** `test_an_array_outlasts_its_processs_descriptors` and `test_an_array_outlasts_its_processs_descriptors_and_then_its_nodes_death` in `tests/processes/test_inherited_arrays.py`, for a child, a grandchild and the worker itself.

**Attacked.** The marks held under the random forks of [bug 94's attack](094-a-killed-nodes-memory.md). The check on a descriptor's number covered only the store, and could not tell two openings of it apart:
that is [bug 150](150-reused-descriptor-numbers.md).
