# Bug 3012: after a short cut, one death among three hosts stops the log

**Found by.** A model that tested the log.

**How it shows.** B's node is restarted during a cut of a few seconds between B and C, and its ready line has no warning. All are healthy for 20 s, and then C dies. A and B have no leader until an operator acts.

**Cause.** The log's connections take no detour, so B fails its trial as a learner. It is shunned for 30 s, though it is the only spare (`crates/control/src/staffing.rs`). Having nothing to do counts as settled, so the ready line says nothing.

**Still open.** No fix has been tried. The suggested rule: the ready line says so if it is not safe to go on.

**Test.** `test_three_hosts_survive_a_death_after_a_restart_during_a_short_cut`, in `tests/faults/test_stopped_logs.py`, is expected to fail.
