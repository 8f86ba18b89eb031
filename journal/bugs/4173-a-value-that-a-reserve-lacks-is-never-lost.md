# 4173: a value that a reserve lacks is never called lost

**Found by** a model that tested the fix of [bug 3641](3641-going-back-discards-a-repaired-copy.md), which causes it.

**How it shows.** In entries that a recovery loses, a group is repaired onto a host, and one of its values is freed, since its holder's host was expelled. That host survives, and the reserve takes the group over.
Each fetch of the value then waits for 45 s, and raises `Unavailable`, which says to try again. `status` counts nothing as lost, though `dumps` and `publish` raise `ValueLost`.
Before the fix the fetch raised `ValueLost` at once, but the group's other values were lost too.

**Promise broken.** A value whose keepers have all died raises `ValueLost`, so that a program knows to compute it again.

**Cause.** An owner answers `IsLost`, in `crates/protocol/src/keeping/mod.rs`, only for a value that it has marked as lost. A reserve that became the owner has no record of this one. [Bug 4101](4101-a-reserve-has-missed-a-ticket.md) is its like for tickets.

**Fix.** The view marks a group that a reserve has taken over, and its owner calls lost any value that it has no record of. Such a group takes no puts, so none can be on its way.
`status` still does not count the value: [bug 4102](4102-status-misses-what-a-reserve-lacks.md).

**Test.** `test_a_fetch_of_such_a_value_ends` in `tests/faults/test_values_that_a_reserve_lacks.py` fails without the fix.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_repaired_copy_is_left`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
