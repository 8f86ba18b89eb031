# 3376: a save to a second directory is set aside

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, a run that also saves to a second directory (an archive, or two in turn) is refused there from its second job on, as if its own older save were a rival, and that directory gives day 10 for good; cf8c3f30 saved. A fix caused it (9ad6e1ac).

**Cause.** `Family::recall` in `saves/lineage.rs` leaves every save of the cluster's run unseen, earlier ones too.

**Open.**

**Test.** `test_a_runs_earlier_save_in_another_directory_is_no_rival` in `tests/api/test_saves_to_two_directories.py`.
