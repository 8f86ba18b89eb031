# Bug 201: a replaced worker was never told, if its successor's node went first

**How it showed.** A worker was replaced while its node was paused, and the successor's node was restarted. The old worker kept its name for good, and a later restore let it overwrite the checkpoint.

**Found by.** A tester of the core.

**Cause.** Only the announcement of a claim told the old worker, and it was dropped with its expelled sender.

**Fix.** A node checks its own workers' names in the registry whenever a member goes, or it hears of another claim of one. It tries until it has read a sound registry, and tells each worker that is not named there. If a member's worker is named whose claim has not been announced, it waits, since that may be called off.
A restore no longer needs that node to know ([bug 240](240-restore-after-a-pause-unfences-a-worker.md)).

**Cost.** When a member goes, each node with a named worker reads the names and the view once.

**Test.** `test_a_worker_learns_that_it_was_replaced_though_its_successors_node_has_gone` and `test_a_take_over_that_gives_up_as_a_member_leaves_takes_nothing` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. On real processes, a take-over that gave up just as a member left cost the old worker its name, which it had not done before the fix.
The tester added the wait. Another read it, and raced take-overs with rollbacks on real nodes. A worker could still go untold: [bug 336](336-overtaken-take-over-is-never-told.md) and [bug 337](337-three-lost-take-overs.md).
