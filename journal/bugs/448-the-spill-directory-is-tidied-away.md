# Bug 448: a node never spilled again once its empty directory had been removed

**How it showed.** The spill directory always looks empty, so a cleaner of scratch space removed it. Puts then raised `StoreFull` at `--memory`, with the disk empty. It breaks promises P84 and P12.

**Found by.** A tester of the operator's tools.

**Cause.** The directory was made once, at the start, and each new file was opened by its path.

**Fix.** It is made again before each new file, if what is left of its path is on the same file system as at the start. So a node whose scratch disk was unmounted does not fill the disk beneath.

**Cost.** None.

**Test.** `test_a_directory_that_was_tidied_away_is_made_again`, in `tests/keeping/test_spill_disks.py`, fails without the fix. The test after it has the unmounted disk.

A tester found that a directory which was named by a symbolic link was not made again, since the link dangled. The link is now followed once, at the start. `test_a_directory_that_was_named_by_a_link_is_made_again` fails without that.

**Attacked.** A tester reran the first case, and saw the test fail on the code before the fix. Four nodes also went on spilling for 25 s while their directory and its parent were removed again and again. But a directory that is named by a symbolic link is not made again once its target has gone (bug 584).

**Attacked again.** A tester reran the script of bug 584 once, and it passes. The mend was otherwise only read.
