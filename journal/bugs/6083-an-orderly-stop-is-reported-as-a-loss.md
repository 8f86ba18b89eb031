# Bug 6083: an orderly stop is reported as a loss

**Found by.** A model that tested saves and the operator's tools.

**How it showed.** Two added hosts were stopped together, and both exited with 0. `lost` was then `None` until somebody ran `recover --accept`.

**Cause.** A stopping node needs heirs only for groups with values. An empty group that lost both its keepers counted as lost, and with it whatever open tickets might have held there.

**Fix.** A node's goodbye lists the empty groups that it owns, each with the view since which it has owned it. The view that strikes the node first retires those (`Change::Vacate`). A stopping node puts nothing, so such a group stays empty for as long as it has that owner. To wait for the retirement before leaving was rejected, since a cluster that is stopped as a whole may have no leader.

**Test.** `hosts_that_stop_in_order_leave_no_group_lost` in `crates/protocol/tests/hosts/stops.rs`, and `test_hosts_that_stop_together_with_nothing_to_hand_over_lose_nothing` in `tests/leaving/test_stops.py`. Both failed before. Another checks that a host which leaves with a last copy still leaves its group lost.

**Cost.** The goodbye is longer, in a new format.

**A wrong guess.** The first try put ordinary `Retire` steps ahead of the deaths. It changed nothing, because a view applies steps last, and a death makes them void.
