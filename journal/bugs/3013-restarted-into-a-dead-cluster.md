# Bug 3013: nodes that restart together sit in a dead cluster

**Found by.** A model that tested what the project's own records admit.

**How it shows.** Three nodes get SIGTERM, 6 to 52 ms apart, and each is started as soon as it has exited. About once in 24, no ready line comes and `init` is refused. It is what is left of bug 1702.

**Cause.** The first newcomer is taken in by nodes that are stopped before it has a vote. It never forgets that cluster, and passes it on to the later ones.

**Fix.** A node is *free* if its table has never named it, and for 1.5 s it has had no leader and heard from no node that was named. `init` takes a free node for one with no cluster, and a free node follows a later cluster that has a leader.
It forgets nothing until then, so a survivor that returns finds it as before. And a leader that is stopping carries out no join, which would leave a member with no vote.

**Test.** `test_nodes_that_restart_together_carry_on_or_can_be_founded_anew`, in `tests/membership/test_log.py`, and its namesake in `crates/control/tests/log`. `nodes_that_only_copied_the_table_of_an_ended_cluster_can_found_another` there has the order that shows it.
