# Bug 33: a fork beside a node with no descriptors left expelled the worker, and spoiled the child's array

**How it showed.** With the node at its limit on open files, a worker that forked was expelled for garbage. Its child's array later held another value.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each fork sent the node a pipe. The kernel dropped it, and the node took a `Fork` with no pipe for garbage.

**Fix.** A fork sends no descriptor, and a child costs the node none: see [bug 32](032-closed-descriptors.md). A `Fork` can no longer be garbage. If a worker does write
garbage, the node keeps all its pins for its later children.

**Cost.** None beyond bug 32's.

**Test.** `test_a_fork_needs_no_descriptor_of_the_nodes` in `tests/processes/test_inherited_arrays.py`.

**Attacked.** A second reader only read the fix, and ran its test on busy cores.
