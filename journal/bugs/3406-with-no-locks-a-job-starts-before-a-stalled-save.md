# 3406: with no locks a job starts before a stalled save

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** On a disk with no flock, a job that starts while a save stands still for over 20 s runs from the save before, or afresh. cf8c3f30 has it too (the remainder of 3380).

**Cause.** With no locks, `await_turn` takes a partial save that has not grown for 20 s for a killed one.

**Open.**

**Test.** `test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save` in `tests/operations/test_stalled_saves_without_locks.py`.
