# Bug 1300: `status` warned of no room on a host that already carried the group's values

**How it showed.** Two hosts kept 600 values of 16,000 bytes. A worker on a third, of 16 MiB, looked them up, fetched them and kept the handles.
`status` said that there was no room to repair the loss of either keeper. One died, and the repair ended within 3 s. That happened in 5 runs of 5, and a spill disk did not help.
With values of 20,000 bytes, which are not carried, there was no warning.

**Found by.** A tester of the fix of [1042](1042-status-counts-room-that-is-taken.md), which caused it.

**Cause.** `SpareRoom::of`, in `crates/daemon/src/store/spare_room.rs`, looked only among a host's spares for what a repair would not need again. A copy that has carriers is no spare. So its pages counted as used, and as needed once more.

**Fix.** A carried copy is at hand for a repair, but only while its value is still in its group. It outlives that, and its id still names the group, so to count them all would bring back a missed warning.
Only the keepers know. So if counting them all would change the warning, `status` asks those hosts what they carry, and then asks the keepers which of that they have.
Each host gives its room again with its list, so a copy that has just become carried is not counted both as a spare and as at hand.

**Cost.** Each look takes one more pass over a host's copies. One whose warning depends on carried values takes two more rounds, and another for each further 100,000 values. There are two new questions, and a host's status has a new field, in wire version 33.
If a host does not answer those, the look waits up to 6 s more, and the warning stays. A host names at most two million carried values, and any beyond count twice.

**Test.** In `tests/keeping/test_repairs.py`, `test_status_needs_no_second_room_for_what_a_host_carries` fails without the fix for values of 16,000 bytes.
`test_status_counts_the_room_of_carried_values_that_have_left_their_group` has both kinds on one host. Its case that fits fails without the fix, and the other if the keepers' answer is ignored.

**Attacked.** A tester saw two cases of the tests fail without the fix, and all pass in three runs with it. With a third host that had fetched 150 to 130,000 small values, `status` warned in just the one case of five whose repair then found no room. A host that does not answer the new questions was not tried.
