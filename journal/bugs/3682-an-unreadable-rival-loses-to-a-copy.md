# 3682: an unreadable rival loses to a copy

**Found by** a model that tested version 3 of the saves.

**How it showed.** A stale job that had loaded a copy took the run back, if it could read nothing of its successor's save.

**Cause.** A first save to a directory noted every unreadable save as seen.

**Fix.** It does not if the cluster has loaded a save that was made there.

**Test.** `test_an_unreadable_save_is_a_rival_of_a_job_that_loaded_a_copy` in `tests/saves/test_lineage.py`.
