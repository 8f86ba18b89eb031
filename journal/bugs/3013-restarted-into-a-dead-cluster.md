# Bug 3013: nodes that restart together sit in a dead cluster

**Found by.** A model that tested what the project's own records admit.

**How it shows.** Three nodes get SIGTERM, 6 to 52 ms apart, and each is started as soon as it has exited. About once in 24, no ready line comes and `init` is refused. It is what is left of bug 1702.

**Cause.** The first newcomer is taken in by nodes that are stopped before it has a vote. It never forgets that cluster, and passes it on to the later ones.

**Still open.** It is untried to have a node forget a cluster that it never joined.

**Test.** `test_nodes_that_restart_together_carry_on_or_can_be_founded_anew`, in `tests/faults/test_stopped_logs.py`, is expected to fail. It tries eight gaps, and so misses more often than not. It is not strict.
