# Bug 6263: closing a `LocalCluster` that has joined a full cluster never ends

**Found by** a model that attacked the fix of [bug 6164](6164-a-stop-gives-up-beside-a-drained-host.md), which caused it. It was in no release.

**How it showed.** `close` still waited after 100 s, and so did the nodes of a program that had been killed. They used to give up after 60 s, with a warning.

**Cause.** That fix kept the limit of a node whose standard input is closed, and took those for all that have a launcher. But the supervisor keeps that open, and stops its nodes with SIGTERM, which now waits for an operator.

**Fix.** The supervisor sends a signal of its own, which asks for the stop with a limit, even after a SIGTERM.

**Not built.** Closing the nodes' input after 60 s. A long handover would then have only 2 s of patience. Nor can every node that has a launcher keep the limit, since a user may send one SIGTERM in a cluster that goes on.

**Test.** `test_the_nodes_of_a_cluster_that_is_closed_keep_their_limit`, in `tests/leaving/test_stops.py`.
