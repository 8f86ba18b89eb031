# Bug 3512: orderly stops take the log with them

**Found by** a model that tested the core under faults.

**How it showed.** Of three hosts, all voters, the leader was paused for 4 s, and the other two got SIGTERM. One went, and the paused host lost its vote. The other waited for that host as its heir, and exited within 40 ms of its waking, as the only voter. In 22 of 48 tries the log never had a leader again.

**Cause.** The heir answers on its link before the new leader hears it on the log's connection. `Staffing::knew_all_spares` counts its 1.5 s from when the leader took office, and not from its resigning, so `may_stop` calls it irreplaceable at once.

**Fix.** That of [bug 3564](3564-stopping-nodes-take-their-votes-along.md): the last voter waits while any member that stays may still run.

**Test.** `test_the_last_voter_leaves_its_vote_to_an_heir_that_has_just_woken` in `tests/leaving/test_stopping_voters.py`.
