# 3641: going back discards a repaired copy

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** Of four hosts, A and B keep a checkpoint. C is cut off, A dies, and the checkpoint is repaired onto D. Then B dies, D hangs, and the operator recovers on C and accepts. D wakes, joins, and throws the only copy away, though the name is still published. It is what is left of bug 3009: in cf8c3f30 D halted with the copy, which was out of reach too. If lost views had drained both keepers, those two stay left out as well.

**Cause.** A node that goes back keeps only the groups that the recovered table places on it, and the repair's view was lost. `Table::may_yield_to` looks only at groups that had left the node.

**A failed attempt.** In e31f3248 it became a keeper again as it joined. A first keeper that was alive, and came back later, then discarded what only it had: [bug 3931](3931-a-reinstated-keeper-overrules-the-first.md). That was undone.

**Fix.** It becomes a [reserve](../superseded/going-back.md#places-that-a-lost-view-gave), which keeps its copies and serves fetches, and owns the group only once all the keepers are dead.
Bugs [3871](3871-a-repaired-copy-comes-back-too-late.md) and [4101](4101-a-reserve-has-missed-a-ticket.md) remain.

**Test.** `test_a_host_that_goes_back_keeps_a_repaired_last_copy` and the one after it, in `tests/faults/test_repairs_in_lost_views.py`, and those in `tests/faults/test_reserves.py`.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_repaired_copy_is_left`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
