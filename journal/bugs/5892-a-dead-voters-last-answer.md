# 5892: a dead voter's last answer let a stop beside its death stop the log

**Found by** [stalling single threads](../runs/rare-failures.md#single-threads-delayed) under the test of bug 3563, which then failed once.

**How it showed.** One of three voters was killed, and another got SIGTERM at once. The log lost its leader for good, though two voters ran, and the stop never ended.

**Cause.** The leader drops a voter only if it has *heard* most of the rest since the drop became due. But a packet is heard when it is read. The dead voter's last answer was still waiting,
in the network or behind a stalled thread, and was read after the resignation. So the joint configuration needed the dead one.

**Fix.** Each heartbeat carries the time at which it was sent, at the end of Raft's context, which every answer brings back. A voter counts only if it has answered one that was sent since the drop became due.
A round of reads would not do, since it shows only that some majority answered, and the leaver can be part of that.

**Cost.** Eight bytes in each heartbeat and its answer. A follower's code is unchanged. A voter that dies after it has answered can still stop the log, as before.

**Test.** `a_dead_voters_last_answer_may_reach_the_leader_after_anothers_resignation` in `crates/control/tests/log/voters.rs`. It has no race, and fails without the fix.
