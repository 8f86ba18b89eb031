# Bug 940: withheld copies on a full disk kept out their own replacements

**How it showed.** A former backup had five spares only on its disk, which was full, and little free memory. It was the only host that could replace another backup. A drain did not end, and after a death the values stayed short of a copy.

**Found by.** A tester of the fix of [bug 842](842-a-former-keeper-throws-away-the-last-bytes.md), which caused it.

**Cause.** Once a write has failed, a repair had to fit in memory. Nothing could be spilled for it, since the old files now stay until their replacements have come.

**Fix.** A repair whose value has a withheld file may overdraw memory though the last write failed (`daemon/copies.rs`). Its arrival frees as much of the disk. No overdraft begins while memory is overdrawn, and no bytes are thrown away.

**Cost.** A host whose disk is broken, and not full, may stay over its memory by one value.

**Test.** `test_old_copies_that_fill_a_disk_do_not_keep_out_their_replacements`, in `tests/keeping/test_spilling.py`, fails without the fix.

**Attacked.** A tester reran the case once: the drain ended, and no value was short of a backup. The fix and its test were otherwise only read, and a broken disk was not tried.
