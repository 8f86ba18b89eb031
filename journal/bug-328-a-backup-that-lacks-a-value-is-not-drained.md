# Bug 328: a backup that lacks a value can't be drained

**How it showed.** A last keeper's disk failed, and its group got a backup that lacked one value. `moorings drain` on that backup waited, though another host could take all that it had.
It ends when the value can be read, or is dropped. Nothing is lost.

**Found by.** A tester of the fixes of [bug 9](bug-009-read-errors.md) and [bug 280](bug-280-failed-disk-beside-an-absent-keeper.md).

**Cause.** A newcomer that lacks a value replaces nobody.

**Test.** `test_a_backup_that_lacks_a_value_can_be_drained` is expected to fail.

**Still open.** No fix has been tried. A newcomer could replace a keeper that lacks all that it lacks. But that keeper may get the value just before the view lands, and its copy may then be the last.
