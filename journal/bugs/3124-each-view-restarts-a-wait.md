# Bug 3124: each new view restarts the wait of a load

**Found by.** A model that tested the log.

**How it shows.** Two hosts that are cut off make an open ticket in a group that the log never hears of, and die. A load on another host waits far beyond its 45 s. It is probably why a load took 50.8 s in the audit's `voters-lost`.

**Cause.** The load waits as `Waiting::View`, and is made again in each new view. `Calls::wait` in `crates/daemon/src/workers/calls.rs` gives it a new deadline each time.

**Fix.** A call that waits for other hosts keeps its first deadline when it is made again in a new view.

**Test.** `test_a_new_view_does_not_restart_the_wait_of_a_load`, in `tests/membership/test_waits.py`. In a run where the log knew of the group, the load ends early, and the old code passes too.
