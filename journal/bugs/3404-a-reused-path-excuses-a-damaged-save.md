# 3404: a reused path excuses a damaged save

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** If a directory is emptied, another cluster's save of air/ takes the path of a running cluster's save of ocean/, and its manifest is damaged, the next save of ocean/ lets loads succeed without the air. cf8c3f30 has it too; by the code, the fix of 3377 (ff3a5b5e) brought it back.

**Cause.** `Mark::had` knows a save only by its path and prefix.

**Fix.** A save has an outline beside its manifest, which says what it held. If both are damaged, a cluster knows its own save by the folder's inode and time of birth, and not by its path. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_a_save_does_not_excuse_another_that_took_its_parents_path` in `tests/saves/test_disks.py`.
