# Bug 15: two values on a hung disk stopped the repair of another group

**How it showed.** Values that were in memory kept one copy beside an empty host, and were lost when the sick host was restarted.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Repairs with the same sources share a few turns, and a pull that never ended kept its own.

**Fix.** A queue goes group by group. A pull that has had no byte for 2 s while another group waits is stopped, and its group goes to the back. That time doubles whenever the
group gives way, so groups on a slow disk can't keep stopping each other. But a pull gets no longer than the least that any waiting group would.

**Cost.** A pull that is stopped starts again from its first byte.

**Test.** `test_values_on_a_hung_disk_do_not_hold_up_the_repair_of_another_group` fails on the old code.

**Attacked.** A second reader drove the queue by itself. Two groups that had hung for an hour had each earned a patience of as long, and a sound group that came later waited that out.
It now has its turn within 2 s: `a_new_group_soon_has_its_turn_however_long_others_have_hung` failed before. Starting again from the first byte is no livelock, as only a quiet pull is stopped,
and each stop doubles a patience: `groups_on_a_slow_disk_soon_cease_to_stop_each_other`.
