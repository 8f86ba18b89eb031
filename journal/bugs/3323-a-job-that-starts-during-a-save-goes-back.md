# 3323: a job that starts during a save goes back

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, a job that starts during its predecessor's last save waits for that save, yet runs from the one before, and all its work is then set aside; cf8c3f30 refused it at the start. A fix caused it (0159c783).

**Cause.** `load_checkpoint` in `crates/client/src/saves/mod.rs` loads first and waits for the lock afterwards, in `rehearse`, which then sees the rival and ignores it.

**Fix.** A job waits for a save that is under way before it loads.

**Test.** `test_a_job_that_waits_for_a_save_goes_on_from_it` in `tests/saves/test_checkpoints.py`.
