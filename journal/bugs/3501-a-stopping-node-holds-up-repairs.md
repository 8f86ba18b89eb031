# Bug 3501: a stopping node holds up repairs

**Found by** a model that tested the core under faults.

**How it showed.** A node that kept no copy got SIGTERM while its long messages waited for slow receivers. Another host died, and a second 15 s later. 6 to 15 of 45 published values were lost, though three idle hosts had room. With no fault, a drain of another host took 60 s. cf8c3f30 loses none of them.

**Cause.** A stopping node has itself drained only if it has last copies. Otherwise the view shows it as staying, so owners name it as their newcomer. It pulls everything, but `Follower::confirm` says nothing because it is stopping. It is not silent, full or slow, so `Repair::step_as_owner` never names another.

**Fix.** A stopping node tells the owners of its groups so, as its [load](../decisions/placing-by-room.md). They name another newcomer, and their puts prefer other backups.

**Test.** `test_a_repair_goes_round_a_node_that_is_stopping` in `tests/keeping/test_repairs.py`.
