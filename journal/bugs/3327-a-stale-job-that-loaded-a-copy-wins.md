# 3327: a stale job that loaded a copy wins

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** A stale job that loaded a staged copy of the directory saves day 20 over its successor's day 40 in the directory itself, and the next load gives day 20 in silence. cf8c3f30 has it too (a gap in the fix of 3023).

**Cause.** `Family::recall` in `crates/client/src/saves/lineage.rs` knows a directory by its path, and on a first visit marks every save as seen, even a later one of the run that this cluster continues.

**Open** in part. The first fix took every save of the cluster's run for a rival, and so refused a run's own archive (bug 3376). Now a save is a rival if its manifest names an ancestor that the cluster loaded. A manifest lists only those that were still there, so the stale job still wins once the successor has saved often enough: twice with `save`. The successor's save stays, and a line on standard error says so. A whole fix needs a count of generations in the manifest.

**Test.** `test_a_cluster_that_loaded_a_copy_does_not_take_the_run_back` in `tests/api/test_copied_saves.py`, and `test_a_cluster_that_loaded_a_copy_does_not_take_back_two_saves` for what is open.
