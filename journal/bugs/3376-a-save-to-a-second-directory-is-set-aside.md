# 3376: a save to a second directory is set aside

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, a run that also saves to a second directory (an archive, or two in turn) is refused there from its second job on, as if its own older save were a rival, and that directory gives day 10 for good; cf8c3f30 saved. A fix caused it (9ad6e1ac).

**Cause.** `Family::recall` in `saves/lineage.rs` leaves every save of the cluster's run unseen, earlier ones too.

**Fix.** On a first visit, only a save whose manifest names an ancestor that this cluster loaded is a rival. Being of one run says nothing of which is later, and two directories' numbers can't be compared. That reopens a part of bug 3327, which needs a stale job and removes nothing, while this one took plain use.

**Test.** `test_a_runs_earlier_save_in_another_directory_is_no_rival` in `tests/saves/test_lineage.py`.
