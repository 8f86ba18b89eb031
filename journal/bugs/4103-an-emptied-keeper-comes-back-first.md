# 4103: an emptied keeper comes back first

**Found by** the model that fixed [bug 4171](4171-an-emptied-keeper-overrules-a-reserve.md), of which it is what remains.

**How it shows.** In entries that a recovery loses, a backup is replaced and discards its copies, and the owner dies. The owner is named to `expel --dead`, and the backup joins, while the replacement is still away.
The replacement then comes back, and discards the last copies. Their names mean "an object which has been freed".

**Promise broken.** After `recover`, every value that a live host keeps is there.

**Cause.** The group has no reserve when the backup joins, so the backup keeps its place and serves it.

**Given up.** The fix of bug 4171 was built and run on this scene, and does not reach it. Nothing was built for this order alone.
If the backup gave up its place here too, the group would be lost before the replacement came, which is [bug 3871](3871-a-repaired-copy-comes-back-too-late.md). The attempt to [revive such a group](../superseded/going-back.md#reviving-a-group) failed.

**Test.** `test_nor_a_repaired_copy_that_comes_back_after_it` in `tests/faults/test_keepers_that_return_empty.py` may fail. In 19 of its first 21 runs the backup waited for the replacement, probably because it had also discarded a group that it shared with that host.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `a_backup_that_was_emptied_returns_before_its_heir`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
