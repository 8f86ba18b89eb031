# Bug 1300: `status` warns of no room on a host that already carries the group's values

**How it showed.** Two hosts kept 600 values of 16,000 bytes. A worker on a third, of 16 MiB, looked them up, fetched them and kept the handles.
`status` said that there was no room to repair the loss of either keeper. One died, and the repair ended within 3 s. That happened in 5 runs of 5, and a spill disk did not help.
With values of 20,000 bytes, which are not carried, there was no warning.

**Found by.** A tester of the fix of [1042](bug-1042-status-counts-room-that-is-taken.md), which caused it.

**Cause.** `SpareRoom::of`, in `crates/daemon/src/spare_room.rs`, looks only among a host's spares for what a repair would not need again. A copy that has carriers is no spare. So its pages count as used, and as needed once more.

**Still open.** No fix was tried. The fix of 1042 stays, since a missed warning is worse than a false one.
A carried copy that is not kept could count as at hand, but only while its value is listed. Such a copy outlives the listing, and its id still names the group, so to count them all would bring back a missed warning.

**Test.** `test_status_needs_no_second_room_for_what_a_host_carries`, in `tests/test_repairs.py`, is expected to fail for values of 16,000 bytes, and passes for those of 20,000. It kills a keeper and waits for the repair before it calls the warning false.
