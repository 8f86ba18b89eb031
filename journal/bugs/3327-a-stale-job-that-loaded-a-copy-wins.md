# 3327: a stale job that loaded a copy wins

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** A stale job that loaded a staged copy of the directory saves day 20 over its successor's day 40 in the directory itself, and the next load gives day 20 in silence. cf8c3f30 has it too (a gap in the fix of 3023).

**Cause.** `Family::recall` in `crates/client/src/saves/lineage.rs` knows a directory by its path, and on a first visit marks every save as seen, even a later one of the run that this cluster continues.

**Fix.** A cluster's first save in a directory passes over only the saves of other runs.

**Test.** `test_a_cluster_that_loaded_a_copy_does_not_take_the_run_back` in `tests/api/test_copied_saves.py`.
