# 3385: an idle job does not renew a purged save

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** If a file of the loaded save goes during a --checkpoint job that changes no name, as in a purge of scratch, the job says that nothing needs saving, exits with 0 and stops the nodes with the only copy; cf8c3f30 saved it anew. A fix caused it (9ad6e1ac).

**Cause.** `is_unchanged` in `saves/save.rs` asks only whether the manifest of some parent is still there.

**Fix.** The save is left out only if a load would find every file at its full length, and give every name or a rival's. Always saving would bring back bug 3324, which takes no fault. The files are not read again, so damage that keeps their lengths goes unseen.

**Test.** `test_a_job_that_changes_nothing_saves_if_its_save_is_no_longer_whole` in `tests/saves/test_disks.py`.
