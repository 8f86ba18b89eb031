# 3641: going back discards a repaired copy

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** Of four hosts, A and B keep a checkpoint. C is cut off, A dies, and the checkpoint is repaired onto D. Then B dies, D hangs, and the operator recovers on C and accepts. D wakes, joins, and throws the only copy away, though the name is still published. It is what is left of bug 3009: in cf8c3f30 D halted with the copy, which was out of reach too. If lost views had drained both keepers, those two stay left out as well.

**Cause.** A node that goes back keeps only the groups that the recovered table places on it, and the repair's view was lost. `Table::may_yield_to` looks only at groups that had left the node.

**Open.** No fix has been tried. A join could name the groups that the host kept in its lost views, and get its place back in each that has had no live keeper since the recovery. In any other, it could overrule later tickets.

**Test.** `test_a_host_that_goes_back_keeps_a_repaired_last_copy` in `tests/faults/test_repairs_in_lost_views.py`.
