# 4102: `status` misses what a reserve lacks

**Found by** a model that tested the fix of [bug 3641](3641-going-back-discards-a-repaired-copy.md). It is what remains of [bug 4173](4173-a-value-that-a-reserve-lacks-is-never-lost.md).

**How it shows.** A worker holds a value that a reserve lacks, and the reserve takes the group over. Fetches raise `ValueLost`, but `status` says "0 lost".

**Cause.** A holder reports only the values of groups that are lost or down, and a keeper only those that it has a record of.

**Given up,** with no attempt. Only a count is wrong. A fix would have the survey compare what each host holds in such a group with what its owner has.

**Test.** `test_status_counts_such_a_value` in `tests/faults/test_values_that_a_reserve_lacks.py` is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_repaired_copy_is_left`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
