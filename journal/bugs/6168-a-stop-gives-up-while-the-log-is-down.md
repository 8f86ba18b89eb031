# Bug 6168: a death just after a stop begins stops the log, and the stop then loses values

**Found by** a model that tried the admitted limits on real nodes.

**How it showed.** One of three voters got SIGTERM, and another was killed 1 to 6 ms later. The log had no leader, so the first could hand nothing over. It exited after 60 s, with last copies.

**Cause.** The leader drops the leaver once the other two have answered, and the log then needs both. The leaver had its heir's word by then, and waited 60 s for another node to take its vote. It never looked at that heir again. The simulator's stop did, so it had not shown this.

**A wrong guess** was that the fix of [bug 6164](6164-a-stop-gives-up-beside-a-drained-host.md) would do. Its test with no leader passed, and the real node still exited after 61 s.

**Fix.** A node that has waited 2 s to resign goes on asking its heirs, and begins its handover again if it has lost one. The third host answers, so it then keeps its values. After `moorings recover` it hands them over and ends.

**What is left.** The log still stops. A death can always fall just after the change to two voters, which survive none.

**Test.** `last_copies_are_kept_until_the_log_has_a_leader_again`, in `crates/protocol/tests/hosts/stops.rs`, and `test_a_voter_keeps_its_values_if_their_heir_dies_while_it_waits_to_resign`, in `tests/leaving/test_stopping_voters.py`.
