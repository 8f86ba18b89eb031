# Bug 9: one second of read errors destroyed sound spilled copies

**How it showed.** Both keepers spilled to one file system, which gave `EIO` for a second. Every value that was fetched in that second raised `ValueLost` for good.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Any read that failed three times in 0.21 s counted as damage, and the copy was punched out of its file.

**Fix.** A copy is damaged only if three reads in a row give other bytes, or too few. After an error the file is kept. A local read goes to the back of its queue and carries on from where it was, while another keeper races it. A peer's pull is ended, and asks again.
That alone would leave a copy on a bad block unmended. So `daemon/mends.rs` pulls a value whose file has failed from another keeper, and gives the file up only once the bytes are in memory.

A block is taken for bad, and its copy for damaged, once it has failed for `expel_after` while the disk works. That is shown at each failure, by writing a new block, reading it back, and then failing once more.

**Cost.** A last copy on a bad block raises `ValueLost` only after `expel_after`. A fault that lasts that long, and strikes some blocks but not new ones, is taken for damage. A mend takes the room of one value.

**Test.** `test_errors_from_every_disk_delay_a_fetch_and_lose_nothing`. `test_a_copy_that_never_reads_again_is_mended_from_the_other` passed before too, and guards the mending.

`test_a_last_copy_that_never_reads_keeps_no_other_value_from_its_backup` is for the bad block, and `test_a_long_outage_of_the_whole_disk_is_not_taken_for_a_bad_block` fails without the trial.

**When the whole disk of a last keeper fails.** Then nothing shows that its copies are lost, and they may yet be read. At first the group's repair waited for them, as it did for a hung disk, so even the values in memory had one keeper.
Now a pull that gets nothing for 2 s gives its turn to the rest of its group, and the newcomer says that it `Lacks` that value. It keeps the record, as of an unreadable copy, and goes on pulling.
A newcomer that lacks a value may take a free place, but replaces nobody. A keeper that lacks one is replaced if it is full or slow. `status` counts just those values as short of a backup. If the last copy's host dies, they alone are lost.
A follower that finds a copy damaged says the same. Before, a newcomer that found one while it filled still replaced a keeper.

That adds a message. Finding each unreadable value takes up to a second, and the group's backup counts only after the last. A long pull that is quiet for 2 s may start again, and then has twice as long.
If the other keeper is absent and not dead, the newcomer [joins beside it](280-failed-disk-beside-an-absent-keeper.md). It may have the only good copy, so it keeps its place, and ticket calls wait until it is back or said to be dead.

The tests are `test_a_last_keepers_bad_disk_keeps_no_other_value_from_its_backup`, and four in `crates/protocol/tests/unreadable.rs`. The first [replaces](../runs/test-changes.md) the expected failure.

**Attacked.** A second reader put a last copy on one bad block. The first fix kept it for ever, so that no other value of its group got a backup again. The rule for bad blocks mends that, and its test failed without it.
A tester of the rule for whole disks killed the other keeper without saying so, which gave [bug 280](280-failed-disk-beside-an-absent-keeper.md), and looked at `status` when the last copy's host had gone, which gave [bug 281](281-status-hides-a-value-without-bytes.md).
With those mended, 28 rounds of failing and hanging disks, pauses and deaths on five real nodes lost nothing.
A later tester showed on real nodes that [two brief errors](325-two-brief-read-errors.md) made a bad block, that [a backup that lacks a value](328-a-backup-that-lacks-a-value-is-not-drained.md) can't be drained, and that [a full owner](329-a-full-owner-that-lacks-a-value.md) stopped a repair.
