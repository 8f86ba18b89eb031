# 3563: a stop beside a death stops the log

**Found by** a model that tested the operator's tools.

**How it showed.** One of three voters dies, and another gets SIGTERM within about 0.2 s. The stop exits with 0, but the log has no leader until `recover`, even once both are restarted. It was seen with two hosts and an arbiter. With 0.6 s between the two, the log goes on.

**Cause.** By the code, `would_have_quorum` in `crates/control/src/staffing.rs` counts a voter that was heard in the last three ticks, and not one that has answered since the other resigned. So the leader begins to drop the living voter, and the joint configuration needs the dead one.

**Fix.** When a voter is due to be dropped, the leader sends a heartbeat at once, and counts only the voters that it hears after that. `a_voter_that_stops_just_after_another_has_died_leaves_the_log_running` shows it with no race.

**Test.** `test_the_log_outlives_a_stop_just_after_the_arbiters_death` in `tests/leaving/test_stopping_voters.py`.
