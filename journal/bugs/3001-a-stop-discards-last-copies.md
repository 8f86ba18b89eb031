# Bug 3001: a stopping node discards the last copy

**Found by** a model that tested the log. It was what [bug 1701](../decisions/rolling-restarts.md) had left.

**How it showed.** Five nodes were stopped with SIGTERM and started again in turn, with no wait for the ready line. 19 to 46 of 75 published values were lost, and each node exited with 0.

**Cause.** A stopping node waited to give up its vote, but not its values. Its goodbye struck its store even from groups whose only keeper it was.

**Fix.** It first [finds an heir for each group](../decisions/stopping.md), and exits with 1 if it can't.

**Test.** `test_orderly_restarts_lose_nothing_though_none_waits_for_the_ready_line` and the two after it, in `tests/membership/test_founding.py`, fail on the old code. `crates/protocol/tests/hosts/stops.rs` has the races.
