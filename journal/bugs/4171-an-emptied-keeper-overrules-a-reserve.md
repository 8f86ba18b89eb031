# 4171: an emptied keeper overrules a reserve

**Found by** a model that tested the fix of [bug 3641](3641-going-back-discards-a-repaired-copy.md).

**How it shows.** In entries that a recovery loses, a backup is paused or drained, is replaced, and discards its copies. The owner then dies. After the recovery the replacement comes back as a reserve, with the last copies, and the backup waits.
Once the owner is named to `expel --dead`, as `status` advises, the backup joins as the only keeper. The reserve discards its copies. Their names then mean "an object which has been freed", and `status` counts nothing as lost.
Had the backup died too, the values would have survived. They were lost before there were reserves as well.

**Promise broken.** After `recover`, every value that a live host keeps is there.

**Cause.** `may_yield_to` in `crates/protocol/src/table/mod.rs` lets a node that has discarded a group come back once it is the only keeper, since it then has nobody to overrule. It does not count reserves, and the join ends the group's dormancy, which releases them.

**Fix.** A join names the groups that the recovered table counts on its host for, and that its store no longer has. It gives up its place in each that has a reserve, as if it had died.
A repaired copy that comes back later is still discarded: [bug 4103](4103-an-emptied-keeper-comes-back-first.md).

**Test.** `test_an_emptied_backup_does_not_overrule_a_reserve` in `tests/faults/test_keepers_that_return_empty.py` fails without the fix. `a_keeper_that_has_discarded_a_group_leaves_it_to_a_reserve` in `crates/protocol/tests/hosts/recoveries.rs` covers the table's part.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `a_backup_that_was_emptied_returns_before_its_heir`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
