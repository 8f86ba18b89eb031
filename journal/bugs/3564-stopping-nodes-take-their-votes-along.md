# 3564: stopping nodes take their votes along

**Found by** a model that tested the operator's tools.

**How it showed.** Two of three hosts, which keep no value, get SIGTERM while the third is paused for 4 s. They exit with 0, but the log has no leader until `recover`, even once they are restarted.

**Cause.** A stopping voter waits only `RESIGN_WITHIN`, 2 s, for its vote to be taken, and then goes with it as a success.

**Fix.** A vote is handed over with the same 60 s of patience as a value, for as long as the log could go on for some node that stays. That includes the last voter, while a member is only silent.
A node whose port is closed, or has another process, is not waited for. So a whole cluster still stops within seconds.

Our first version looked for those only when it had nothing else to tell the leader, which is never. In 2 of 48 clusters whose nodes were stopped or killed at random, the last voter waited 31 s.

**Cost.** A voter's stop takes 60 s if most voters' machines are off, or cut off from it. It then exits with 0, as before.

**Test.** `test_the_log_outlives_two_stops_while_the_third_voter_is_paused` in `tests/leaving/test_stopping_voters.py`.
