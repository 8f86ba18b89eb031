# 3324: a job that only reads sets the model aside

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, a --checkpoint job that only reads a running model's directory saves the unchanged names, so the model's save is set aside (exit 125) and the next job has the old day; cf8c3f30 went on from the model's. A fix caused it (0159c783).

**Cause.** `save` in `crates/client/src/saves/save.rs` writes a checkpoint even if no name has changed since the load, and `Family::succession` takes that copy of the common parent for a rival.

**Fix.** The cluster remembers a digest of the editions that its job began with. If they are the same at the end, nothing is saved. A job that does publish something is still a rival.

**Test.** `test_a_job_that_changes_nothing_is_no_rival` in `tests/saves/test_checkpoints.py`.
