# 4171: an emptied keeper overrules a reserve

**Found by** a model that tested the fix of [bug 3641](3641-going-back-discards-a-repaired-copy.md).

**How it shows.** In entries that a recovery loses, a backup is paused or drained, is replaced, and discards its copies. The owner then dies. After the recovery the replacement comes back as a reserve, with the last copies, and the backup waits.
Once the owner is named to `expel --dead`, as `status` advises, the backup joins as the only keeper. The reserve discards its copies. Their names then mean "an object which has been freed", and `status` counts nothing as lost.
Had the backup died too, the values would have survived. They were lost before there were reserves as well.

**Promise broken.** After `recover`, every value that a live host keeps is there.

**Cause.** `may_yield_to` in `crates/protocol/src/table/mod.rs` lets a node that has discarded a group come back once it is the only keeper, since it then has nobody to overrule. It does not count reserves, and the join ends the group's dormancy, which releases them.

**Open.** No fix has been tried. A join could name the groups that its host has discarded, and give up its place in those that have a reserve.

**Test.** `test_an_emptied_backup_does_not_overrule_a_reserve` in `tests/faults/test_keepers_that_return_empty.py` is expected to fail.
