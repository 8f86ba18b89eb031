# Bug 280: beside an absent keeper, a failed disk still kept a group from its backup

**How it showed.** A backup was killed and expelled, but nobody said that it was dead. The owner's disk failed every read. A value in its memory was copied to a third host, which never became a keeper.
The owner was killed 25 s later, the third host threw its copy away, and the value was lost.

**Found by.** A tester of the fix of [bug 9](009-read-errors.md).

**Cause.** A newcomer that lacks a value could only take a free place. An absent keeper keeps its own, since it may have the only good copy.

**Fix.** Such a newcomer is promoted whenever fewer than `copies` keepers are members, so a group may have more keepers than that. The owner drops one once `copies` others are fit, and have confirmed in that epoch that they lack nothing.

**Cost.** The newcomer counts only when the silent keeper has been expelled, so those values have one keeper for up to `expel_after`, as they do beside a bad block. Ticket calls still wait for the absent keeper. If it returns, the group takes the room of one more copy until all can be read.

**Test.** `test_a_bad_disk_beside_an_absent_keeper_keeps_no_other_value_from_its_backup`, and `a_newcomer_that_lacks_a_value_joins_beside_an_absent_keeper_which_goes_once_it_has_it` in `crates/protocol/tests/unreadable.rs`. [One oracle changed](../runs/test-changes.md).
Its author ran 28 rounds of failing and hanging disks, expulsions and deaths on five real nodes, with two and three copies. Groups grew to five keepers, always shrank again, and none of 953 reads failed. The fix has had no other tester.

**Attacked.** A tester gave groups on real nodes up to three keepers too many. With two copies and with three, the absent keepers then returned and died, the owner was drained, all but the last newcomer died, and puts were made.
With two, the owner and its successor also died before the return. No value that had a good copy was lost. Racks gave [bug 327](327-surplus-keeper-in-another-rack.md), and a drain of the new keeper [bug 328](328-a-backup-that-lacks-a-value-is-not-drained.md).
