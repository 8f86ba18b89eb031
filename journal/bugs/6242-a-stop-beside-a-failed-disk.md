# Bug 6242: the stop of a host with a failed disk loses its sound values too

**Found by** a model that tested the operator's tools.

**How it showed.** With `--copies 1`, a host whose spill disk gave errors got SIGTERM. Others copied every sound value, but it exited after 60 s, and each that shared a group with a spilled one was lost.

**Cause.** A newcomer that lacks a value was promoted only into a free place, and the owner that was leaving still filled that.

**Fix.** It is also added when none of the group's keepers is staying. The node [now keeps running](6164-a-stop-gives-up-beside-a-drained-host.md) with the values in doubt, and if it is then ended only those are lost.

**A first try** left only the owner out of the count. With two copies that added a second newcomer that lacked the same value, to which `a_newcomer_that_lacks_a_value_replaces_nobody` objected.

**Test.** `test_a_stop_hands_over_the_sound_values_of_a_group`, in `tests/leaving/test_failed_disks.py`.
