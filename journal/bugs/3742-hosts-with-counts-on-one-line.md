# 3742: hosts with counts on one line

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** `--host-list` has hosts with counts on one line, as in `a slots=2 b slots=2` or `a 4 b 4`. Only the first gets a node, so values have no backup. Use commas.

**Cause.** `ABOUT_A_HOST` drops all of a line after the first count. The release has it too, and the fix of bug 3132 missed it.

**Fix.** Counts and settings are taken out wherever they are, and every other word is a host. Only Grid Engine's queue ends a line.

**Test.** `test_hosts_with_counts_on_one_line_are_all_read_or_refused`, in `tests/launching/test_host_lists.py`.
