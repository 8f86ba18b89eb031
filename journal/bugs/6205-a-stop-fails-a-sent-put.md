# Bug 6205: a stop fails a sent put whose backup leaves

**Found by** a model that checked a record of clients' calls.

**How it showed.** A worker sent a put's future and closed. Its node got SIGTERM, and a second later so did the put's backup. Both exited with 0, and the receiver's handle raised `NotSaved`, beside four empty hosts.

**Cause.** A stopping node made no further attempt at a put. It also had itself drained once the value had no heir, which takes its groups away.

**Fix.** Only a drain stops a node's puts, and a stopping node asks for one only when its sent puts have ended. Its workers have gone, so it has no others.

**Cost.** The handover of last copies waits for those puts.

**Test.** `a_sent_put_goes_round_a_backup_that_leaves`, in `crates/protocol/tests/hosts/stops.rs`.
