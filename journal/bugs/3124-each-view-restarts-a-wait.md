# Bug 3124: each new view restarts the wait of a load

**Found by.** A model that tested the log.

**How it shows.** Two hosts that are cut off make an open ticket in a group that the log never hears of, and die. A load on another host waits far beyond its 45 s. It is probably why a load took 50.8 s in the audit's `voters-lost`.

**Cause.** The load waits as `Waiting::View`, and is made again in each new view. `Calls::wait` in `crates/daemon/src/workers/calls.rs` gives it a new deadline each time.

**Still open.** No fix has been tried. The suggested rule: each kind of wait has one budget in a call, which nothing restarts, and its error names what it waited for.

**Test.** `test_a_new_view_does_not_restart_the_wait_of_a_load`, in `tests/faults/test_limits_of_waits.py`, is expected to fail. If the load ends early, as when the log knew of the group, it says that the bug was not reached.
