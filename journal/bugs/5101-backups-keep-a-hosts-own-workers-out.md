# Bug 5101: other hosts' backups keep a host's own workers out

**Found by** a model that used the system as its guide describes.

**How it showed.** Two of three hosts put until they were full. The third had put nothing, and was full of their backups. Its first put raised `StoreFull`, even 10 s after two large and empty hosts had joined.

**Cause.** Only new puts went round a laden host. Nothing moved a backup that was there already.

**Fix.** A laden host [moves backups](../decisions/overdrafts-and-moves.md) to emptier ones.

**Test.** `test_added_hosts_take_the_backups_that_fill_an_idle_one` in `tests/keeping/test_backups.py`.
