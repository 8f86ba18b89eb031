# Bug 93: after one fork, nothing that a worker put or fetched was freed

**How it showed.** A worker forked while its node was paused and its ring full, or while it had no descriptor to spare. From then on every put kept its room, until the host raised `StoreFull`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** If the node could not be told of a fork within 1 s, the worker stopped unpinning for good.

**Fix.** Telling the node can no longer fail, and the fork waits for nothing. The child inherits a [mark](032-closed-descriptors.md) that the worker has already, and the `Fork` is queued
ahead of any `Unpin`. If the worker dies with it unsent, the node keeps all that worker's pins for the child. With no descriptor for its next mark, the worker shares the present one
and tries again at each heartbeat. Until then only what was inherited is held back.

**Cost.** None. As before, a child that is forked with no descriptor to spare shares its parent's lock on the whole store, so only [the janitor](094-a-killed-nodes-memory.md) can free a dead node's memory beside it.

**Test.** `test_a_fork_with_no_descriptor_to_spare_keeps_only_what_is_inherited` and `test_a_fork_that_a_paused_node_cannot_be_told_of` in `tests/processes/test_inherited_arrays.py`.

**Attacked.** A second reader went through the orders of `Fork`, `NextMark` and `Unpin`, and found no gap. [Bug 94's attack](094-a-killed-nodes-memory.md) forked beside paused and dead nodes, and the fix held.
