# Bug 329: values that a full owner lacked never got their second copy

**How it showed.** A last keeper's disk failed, and its group got a backup that lacked twelve values. The first host was paused, so the backup took over. The first came back with a sound disk, but the new owner had room for only eight.
The other four stayed with one copy, beside two empty hosts.

**Found by.** A tester of the fix of [bug 9](009-read-errors.md).

**Cause.** Only a follower said that it had no room. And nobody is replaced while the owner lacks a value.

**Fix.** An owner that has no room for a value that it lacks hands the group to a fit keeper that has confirmed everything. It is then replaced like any full backup.

**Cost.** One more change of owner.

**Test.** `an_owner_that_lacks_a_value_and_has_no_room_for_it_hands_over_and_is_replaced` in `crates/protocol/tests/unreadable.rs`. The case on real nodes passes too.

**Attacked.** A tester reran the case on five real nodes. Soon after the handover, the former owner was killed or paused, or the new one was paused. In a fourth run, puts went on meanwhile.
Each time the group became whole, the views came to rest, and every value outlived the new owner's death.
