# Bug 15: two values on a hung disk stopped the repair of another group

**How it showed.** Values that were in memory kept one copy beside an empty host, and were lost when the sick host was restarted.

**Cause.** Repairs with the same sources share a few turns, and a pull that never ended kept its own.

**Fix.** A queue goes group by group. A pull that has had no byte for 2 s while another group waits is stopped, and its group goes to the back. That time doubles whenever the
group gives way, so groups on a slow disk can't keep stopping each other.

**Cost.** A pull that is stopped starts again from its first byte.

**Test.** `test_values_on_a_hung_disk_do_not_hold_up_the_repair_of_another_group` fails on the old code.
