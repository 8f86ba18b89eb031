# Bug 298: a fork stopped a worker from freeing its dead node's memory

**How it showed.** A worker forked after its node was killed, and the child ended. What the worker then let go of stayed for as long as another worker was paused.

**Found by.** A tester of the fix for [bug 94](094-a-killed-nodes-memory.md).

**Cause.** A worker that had lost its node kept the mark that it gave a child. It could then never tell that the child had gone, so it cleared no more of its rows.

**Fix.** It takes its next mark after every fork, and only tells nobody. Each of its pins is kept for all the marks from the last that the node heard of, so the new one is covered too.
That was already so of a fork just before the worker noticed the death.

**Cost.** None.

**Test.** `test_what_a_worker_lets_go_of_after_a_fork_comes_back_beside_a_paused_worker` in `tests/processes/test_inherited_arrays.py`.
`test_a_worker_that_frees_a_dead_nodes_memory_spares_children_and_paused_workers` checks the arrays of such a child.

**Attacked.** A tester had four workers fork often after their node was killed, some with no descriptors, and with the janitor killed too in most rounds. In 16 rounds, with 2,832 children, no array was wrong.
By reading, a child's mark is never earlier than that of a row that it uses, and a new mark is taken before the last is given up.
