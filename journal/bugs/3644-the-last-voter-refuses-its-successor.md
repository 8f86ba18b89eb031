# 3644: the last voter refuses its successor

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** Three hosts keep no value, and C is paused for over 30 s. A is stopped, B gets SIGTERM, and A starts again half a second later. B waits 28 s for its vote to be taken, but turns A away. It exits with 0 once C is expelled, and there is no leader. It is what is left of bug 3564: cf8c3f30 stops the log too.

**Cause.** A node that has begun to resign takes in no newcomer (`dispatch` in `crates/control/src/control/mod.rs`), though that now lasts up to 60 s. And `is_counted_on` forgets a host as soon as it is expelled.

**Fix.** While it waits for a silent host, the last voter takes newcomers in, and so gives one its vote. With none, it still goes once that host has been expelled.

**Test.** `test_the_last_voter_gives_its_vote_to_a_node_that_starts_while_it_waits` in `tests/leaving/test_stopping_voters.py`.
