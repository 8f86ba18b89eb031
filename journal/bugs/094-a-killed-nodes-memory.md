# Bug 94: a killed node's whole store stayed beside a paused worker or a forked child

**How it showed.** A node with 200 MB of values was killed. A worker on its host was paused, or only a forked child was left. Neither had an array, and all 200 MB stayed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only the node knew what was pinned. Its workers free its memory between them, but each must first say what it has, and one of them must be running.

**Fix.** The node writes each pin into a table in shared memory before any worker hears of it, with the [marks](032-closed-descriptors.md) of the processes that may use it
(`shm/pin_table.rs`). It starts a janitor (`shm/janitor.rs`), which waits for two proofs of its end: their socket has closed, and the node's own mark has gone with its memory.
The janitor then frees every page that no row covers whose marks are still held, and again as marks go, and ends with the last. If the table ever overflowed, it frees nothing.

A worker that outlives its node does the same each second, in case the janitor was killed too. First it clears its own rows that cover none of its arrays, so what it lets go of comes back though another is paused.
It clears none that a child could be using: one with an earlier mark, or with its present one. The marks are locks on the table's own file, so a worker needs no further descriptor.

**Cost.** One more process for each node, called `janitor`, which outlives it for as long as any process has its arrays. It ignores the signals that stop a node. Each pin takes
a row of 32 bytes, in a sparse file of 1 GiB.

**Test.** `test_a_killed_nodes_memory_comes_back_with_no_worker_running` in `tests/processes/test_inherited_arrays.py`, for a paused worker and for an orphaned child. It looks during the pause,
and checks their arrays afterwards. `test_freeing_a_dead_nodes_memory_spares_everyones_arrays` now meets the janitor too.
`test_all_but_arrays_comes_back_from_a_killed_node_beside_a_paused_worker` and the two after it cover the workers' part. Without the rule about children, two of their cases fail.

**Given up.** If the janitor is killed with its node, and every worker is paused or has left only forked children, all the memory stays until one runs or all have ended. The kernel frees a file
only with its last mapping, so some running process must free the parts, and there is none of ours. Any further janitor could be killed in the same way. That is
`test_it_comes_back_though_the_janitor_is_killed_and_every_worker_is_paused`, which is expected to fail. It gives no wrong answer.

**Unfinished calls.** The room of a paused worker's unfinished calls stayed too, since the table did not say which pins had become arrays. Now a row is only *on offer* until its worker takes it, which it does before the program can see a byte.
Whoever cleans up after a dead node revokes the offers. Each side makes one atomic exchange on the same word, so either the array stays or the call raises `Expelled`. Room for a put is never taken, and nothing reads it once the node is dead.
What is kept for a child counts as taken. So does any word but the two that mean on offer and revoked, so a worker's stray write can keep memory, but can't zero another's array.

That costs each worker a mapping of 128 MiB of addresses, and each fetch one more exchange. A pin names its row, in version 18 of what a worker and its node say.
`test_the_room_of_a_paused_workers_unfinished_call_comes_back_from_a_killed_node` shows it for a put, and the two after it for a value that was lent and not taken. The worker resumes in those, and must raise and not read zeros.

**Checks replaced.** `test_a_killed_launcher_leaves_nothing_despite_its_forks_and_a_stopped_node` counted four processes. It now counts the three janitors too, and demands that they also go.

**Attacked.** A second reader ran three workers of two threads each, which put, fetched, sealed, closed, exited and forked at random. Their children closed descriptors and forked again.
The node was killed or stopped at a random moment, sometimes after a pause, with one worker paused. In 29 rounds, with over 1,100 processes, no array was wrong, and each time all the memory
came back and the janitor ended. The replaced check is stricter than before.

A tester did much the same to the workers' part, with four workers that went on dropping and forking after the death. The janitor was killed too in most rounds, some workers had been expelled, and some forks had no descriptors.
In 24 rounds, with over 1,300 children, no array was wrong. A fork that stopped the clearing was found by reading, and is [bug 298](298-fork-after-the-nodes-death.md).
A tester killed or stopped a node 75 times, 21 of them with its janitor, under four workers that fetched, sliced, created, sealed and forked, some of them paused at that moment. In about 54,000 calls no array or draft changed, nor did any array that a child had inherited, and the only error was `Expelled`. The three tests fail without the fix, and both first scripts pass. The race between taking and revoking was read, and met only by chance.
