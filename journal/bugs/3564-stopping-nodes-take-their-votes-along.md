# 3564: stopping nodes take their votes along

**Found by** a model that tested the operator's tools.

**How it showed.** Two of three hosts, which keep no value, get SIGTERM while the third is paused for 4 s. They exit with 0, but the log has no leader until `recover`, even once they are restarted.

**Cause.** A stopping voter waits only `RESIGN_WITHIN`, 2 s, for its vote to be taken, and then goes with it as a success.

**Open.**

**Test.** `test_the_log_outlives_two_stops_while_the_third_voter_is_paused` in `tests/operations/test_votes_of_stopping_nodes.py`.
