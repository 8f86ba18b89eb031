# 3873: with no leader, a longer timeout ends at 10 s

**Found by** a model that tested the log, as a lead.

**How it showed.** With the arbiter paused, `published(timeout=60)` and `connect(name=..., timeout=60)` raised `Unavailable` after 10 s.

**Cause.** The node's limit is meant for callers who give none, and it is not told of theirs. `lookup` and a `send` by name ask again, and these did not.

**Fix.** They ask again while they have time, as does a take-over's wait for a leader, and a `connect` to a node that has yet to join. An error that the node gives at once, such as for a table in doubt, is still raised at once.
A take-over that has been sent is not repeated.

**Test.** `test_calls_wait_for_a_leader_for_as_long_as_their_timeout` in `tests/membership/test_waits.py`.
