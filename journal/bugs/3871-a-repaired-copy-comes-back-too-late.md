# 3871: a repaired copy comes back too late

**Found by** the model that tried to fix [bug 3641](3641-going-back-discards-a-repaired-copy.md). It is the part of that bug which its fix does not reach.

**How it shows.** A value is repaired onto a host in entries that a recovery loses. Before that host is back, the first keepers are restarted or said to be dead. The host then discards the last copy.
By reading, it does so too if it never heard that its repair was complete, or if a lone keeper that the lost entries had drained is back first.

**Cause.** The recovered table knows only the first keepers, so with their deaths the group is lost.

**Given up,** after an attempt that failed. We built [a revival](../superseded/going-back.md#reviving-a-group): the host's join brings the lost group back, with itself as the keeper. The test passed.
But a worker whose `publish` or `dumps` had raised `ValueLost` then saw the same call succeed, and a host whose fetch had raised it went on doing so while another read the value. `ValueLost` must be final, so it did not land.
Nor can the error be put off: once all of a value's keepers are known to be dead a fetch must raise it, and the survivors have seen the same whether or not there was a repair.
To wait for every host that the recovery left out would not be enough, since the repair may have gone to one that joined in the lost entries.

No fix was tried for the other two cases. A host that may have only part of a group could, as its owner, have a whole keeper discard the rest.

**Test.** `test_a_repaired_copy_comes_back_after_its_first_keepers_are_dead`, in `tests/faults/test_repairs_in_lost_views.py`, is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_repaired_copy_is_left`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
