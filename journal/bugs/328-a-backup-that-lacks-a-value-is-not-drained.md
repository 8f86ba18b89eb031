# Bug 328: a backup that lacks a value can't be drained

**How it showed.** A last keeper's disk failed, and its group got a backup that lacked one value. `moorings drain` on that backup waited, though another host could take all that it had.
It ends when the value can be read, or is dropped. Nothing is lost.

**Found by.** A tester of the fixes of [bug 9](009-read-errors.md) and [bug 280](280-failed-disk-beside-an-absent-keeper.md).

**Cause.** A newcomer that lacks a value replaced nobody.

**Fix.** It replaces a backup that is being drained, if that lacks all that it lacks. But the backup might get the value just before the view lands, and that copy might then be the last.
So the owner first asks it to `Forgo` each value that they both lack. If it still lacks that, it stops pulling for the rest of the epoch, and says so. Only then does the owner ask for the step, which is void in any later epoch.
A keeper too many that is being drained is dropped by the same rule. If the drain is undone, the owner begins a new epoch, in which the backup pulls again.

**Cost.** Two more messages, in wire version 31. Meanwhile only the successor pulls those values. An owner with the only copy still can't be drained until that is read, and no keeper is replaced while the owner knows its own copy to be damaged.

**Test.** `test_a_backup_that_lacks_a_value_can_be_drained` in `tests/keeping/test_spill_disks.py`. In `crates/protocol/tests/unreadable.rs`, `a_backup_that_is_drained_is_replaced_by_one_that_lacks_no_more` and the four after it
also try the race, an undone drain, an absent keeper and a keeper too many.

**Attacked.** A tester made 14 drains of backups that lacked a value, on real nodes with two or three copies: two at once, with a full newcomer, with a newcomer that was killed, with pauses, and with a disk that healed for an instant. Twelve ended, and the other two were refused and undone when their newcomer died. Once the disk had healed, every value was right and had all its copies. Four of the five tests of the protocol fail without the fix; the fifth guards the race.
