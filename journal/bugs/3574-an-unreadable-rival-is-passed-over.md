# 3574: an unreadable rival is passed over

**Found by** a model that tested the operator's tools.

**How it showed.** A stale job saves while it can't read its successor's manifest. The save is confirmed, and loads give the stale names from then on. Day 40 went back to day 20.

**Cause.** `succession` looks for rivals only among readable saves. It goes ahead though an unreadable one is newer than any that this cluster has had.

**Fix.** A save's outline stands in for its manifest ([A save carries its history](../decisions/histories-of-saves.md)). If neither can be read, a save that the cluster has not made, loaded or seen is taken for a rival.

**Test.** `test_a_stale_job_does_not_win_over_a_save_that_it_cannot_read` in `tests/saves/test_disks.py`.
