# Bug 3002: Ctrl-C of `up --join` loses published values

**Found by** a model that tested operations.

**How it showed.** Three hosts were added to two by `moorings up --join`. After Ctrl-C, 18 of 30 names raised `ValueLost`, and the command exited with 0.

**Cause.** The added nodes backed each other up, and all left at once, as in [bug 3001](3001-a-stop-discards-last-copies.md). Their supervisor would also have killed them after 5 s.

**Fix.** Nodes that [stop together](../decisions/stopping.md) don't count on each other. The supervisor wakes any that is paused, and waits for as long as they try. If one fails, `up` exits with 1, and `LocalCluster.close` warns.

**Test.** `test_ctrl_c_of_up_join_leaves_its_values_to_the_cluster` and its two neighbours, in `tests/membership/test_log.py`, fail on the old code.
