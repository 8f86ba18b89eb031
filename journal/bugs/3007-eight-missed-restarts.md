# Bug 3007: paused hosts that miss eight restarts never come back

**Found by.** A model that tested the log.

**How it shows.** Of five hosts, the two that keep a checkpoint are paused and expelled, and a third is drained and stopped. One of the other two is restarted eight times. The keepers wake, take the rest for "another cluster", and never join. After seven restarts all is well.

**Cause.** With two voters each restart is a recovery. The roster keeps eight generations (`crates/protocol/src/table/roster.rs`), and a packet whose lineage lacks this node's is from a stranger. Recoveries that lost nothing count towards those eight.

**Fix.** The roster keeps 4,096 generations. A packet still names eight, since every entry and heartbeat carries them. For 10 s after a node has been heard from further back, it names all since that node's.
A node that misses more than 4,096 recoveries is still a stranger.

**Test.** `test_paused_keepers_come_back_after_eight_restarts_of_another_host`, in `tests/fetches/test_lost_values.py`, and `a_paused_host_returns_after_many_recoveries` in `crates/control/tests/log`.
