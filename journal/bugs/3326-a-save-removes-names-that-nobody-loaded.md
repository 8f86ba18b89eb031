# 3326: a save removes names that nobody loaded

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, once a fresh run has saved one prefix beside a whole save, a load mixes the two runs in silence, and its next save deletes the first run's only copy of that prefix. cf8c3f30 has it too (a gap in the fix of 3021 and 3022).

**Cause.** `Family::select` in `crates/client/src/saves/lineage.rs` does not count a name as left out if a newer save has it, even one that is no descendant. So it marks the whole earlier save as loaded.

**Fix.** A save counts as loaded only if each name was taken, or was replaced by a descendant. Otherwise the load says so, and the save stays.

**Test.** `test_a_save_stays_if_another_run_hid_some_of_its_names` in `tests/saves/test_prefixes.py`.
