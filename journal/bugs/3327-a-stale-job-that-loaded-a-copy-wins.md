# 3327: a stale job that loaded a copy wins

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** A stale job that loaded a staged copy of the directory saves day 20 over its successor's day 40 in the directory itself, and the next load gives day 20 in silence. cf8c3f30 has it too (a gap in the fix of 3023).

**Cause.** `Family::recall` in `crates/client/src/saves/lineage.rs` knows a directory by its path, and on a first visit marks every save as seen, even a later one of the run that this cluster continues.

**Fix.** The first fix took every save of the cluster's run for a rival, and so refused a run's own archive (bug 3376). The second asked for an ancestor in the rival's manifest, which listed only those that were still there, so the stale job won after two saves. Now a manifest lists them all, and says in which directory it was made. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** Both tests in `tests/saves/test_lineage.py`.
