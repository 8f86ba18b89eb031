# Bug 1471: the last keeper started no repair while it heard few hosts

**How it showed.** A wall stopped full packets between four hosts and three. One of the three was declared dead. Long messages had jammed the owner's links to the four, and its values kept one copy, beside a sound host with room.

**Found by.** The developer of the second fix for [bug 912](912-two-walled-hosts.md).

**Cause.** A node that doubts most members starts no repair, lest it take groups from keepers that are better off. That held even with no other keeper left.

**Fix.** A group's last keeper names a newcomer all the same (`keeper/repair.rs`). That takes a place that is free, so no copy is given up. The third fix of bug 912 does the same beside a keeper that has been expelled.

**Cost.** A host that is cut off may copy a group to another on its side, and both are then expelled with it.

**Test.** `test_the_last_keeper_repairs_though_a_wall_jams_most_of_its_links` in `tests/networks/test_shut_off_hosts.py` fails without the fix. See also `an_isolated_owner_repairs_only_as_the_last_keeper`, in `keeper/repair.rs`.

**Attacked.** A tester saw the test pass 3 runs of 3, and fail on the code before. A last keeper was cut off with one other host from four, for 2 s after its backup's death or until both were expelled, and then one of the two was killed, or neither. All 40 checkpoints were read intact after the cut in each of 4 runs, also when only the other host was left. Three copies, full hosts and drains were not tried with it.
