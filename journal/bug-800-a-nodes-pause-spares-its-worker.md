# Bug 800: a worker survives a pause of over 30 s if its node is stopped for part of it

**How it showed.** With `--expel-after 6`, a worker was paused for 7 s, and its node for 3 s of those. Its handle still worked, and gave the right bytes. It breaks promise P59.

**Found by.** A developer who tried one of [the suspicions](suspicions.md).

**Cause.** A node does not count the time for which it is stopped itself, so that a job which is suspended with its nodes loses nothing. The worker is expelled once its node has run for 30 s of its silence.

**Given up** where no other host runs on. Say that a worker stops at 0 s, all the nodes at 12 s, and that these go on at 22 s and the worker at 35 s. That is a pause of 35 s, which must not be survived.
It is also a job that is suspended, and whose processes [stop and go on within 26 s of each other](../docs/cluster.md#when-a-job-is-suspended), which must lose nothing. The error stays on the side of the living worker.

**Still open** where other hosts run on, as in the test. No fix has been tried. The node would have to learn from its peers for how long they ran, and hold the worker's calls back until it knew.
Their leases don't say, since claims and publishes hurry a renewal.

**Test.** `test_a_worker_is_expelled_though_its_node_was_stopped_for_part_of_its_pause`, in `tests/test_suspension.py`, is expected to fail.
