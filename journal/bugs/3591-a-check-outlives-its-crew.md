# Bug 3591: scribes that still check a save disturb the next

**Found by.** The model that fixed bug 3403, on reading its own change. That fix caused it.

**How it showed.** A job of three hosts changed no name, and one of its save's 2,000 files was removed. Its last save had not ended after a minute.

**Cause.** The check ends at its first failure, while other scribes are still at work. The save then hires again, and took any message for a greeting. So it could adopt an old scribe, and take the reports of its checks for those of writes.

**Fix.** A greeting is a message of its own kind, which a scribe sends once.

**Test.** `test_hosts_that_are_still_checking_do_not_disturb_the_new_save`, in `tests/saves/test_disks.py`.
