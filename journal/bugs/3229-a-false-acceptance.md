# 3229: recover --accept reports a false success

**Found by** a model that tested the operator's tools.

**How it showed.** A node was paused through a recovery. As it woke, `moorings recover --accept` there said that it had succeeded. The cluster stayed in doubt.

**Cause.** `Task::Accept` ends as soon as this node's own table is not in doubt, with no read of the log.

**Fix.** The command first reads the log, and fails if it finds no leader in 10 s.

**Test.** `test_an_acceptance_that_succeeds_ends_the_doubt` in `tests/membership/test_recovering_the_log.py`.
