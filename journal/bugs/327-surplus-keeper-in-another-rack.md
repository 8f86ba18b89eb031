# Bug 327: a group with a keeper too many dropped its only one in another rack

**How it showed.** A host in a second rack had joined a group beside an absent keeper. When that returned, the new one was dropped. The group was in one rack until it had all been copied there again.

**Found by.** A tester of the fix of [bug 280](280-failed-disk-beside-an-absent-keeper.md), which caused it.

**Cause.** If all were fit, the last backup went, whatever its rack.

**Fix.** One goes that leaves the group in two racks, if there is such a one.

**Cost.** None.

**Test.** `the_surplus_keeper_is_not_the_only_one_in_another_rack` in `crates/protocol/src/keeping/repair.rs`.

**Attacked.** A tester reran the case on real nodes, read the change, and found nothing. An unfit keeper still goes first, whatever its rack. No other layout was tried.
