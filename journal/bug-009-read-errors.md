# Bug 9: one second of read errors destroyed sound spilled copies

**How it showed.** Both keepers spilled to one file system, which gave `EIO` for a second. Every value that was fetched in that second raised `ValueLost` for good.

**Cause.** Any read that failed three times in 0.21 s counted as damage, and the copy was punched out of its file.

**Fix.** A copy is damaged only if three reads in a row give other bytes, or too few. After an error the file is kept. A local read goes to the back of its queue and carries on from where it was, while another keeper races it. A peer's pull is ended, and asks again.
That alone would leave a copy on a bad block unmended. So `daemon/mends.rs` pulls a value whose file has failed from another keeper, and gives the file up only once the bytes are in memory.

A block is taken for bad, and its copy for damaged, once it has failed for `expel_after` while the disk works. That is shown at each failure, by writing a new block, reading it back, and then failing once more.

**Cost.** A last copy on a bad block raises `ValueLost` only after `expel_after`, and its group's repair waits as long. A fault that lasts that long, and strikes some blocks but not new ones, is taken for damage. A mend takes the room of one value.

**Test.** `test_errors_from_every_disk_delay_a_fetch_and_lose_nothing`. `test_a_copy_that_never_reads_again_is_mended_from_the_other` passed before too, and guards the mending.

`test_a_last_copy_that_never_reads_keeps_no_other_value_from_its_backup[one block]` is for the bad block, and `test_a_long_outage_of_the_whole_disk_is_not_taken_for_a_bad_block` fails without the trial.

**Still open.** If the disk of a group's last keeper fails every read for good, or is full and so can't take the trial, nothing shows that its copies are lost. Fetches raise `Unavailable`, and the group's repair waits until those values are dropped, as it does for a hung disk.
So the group's other values, even those in memory, have one keeper meanwhile. Mending that needs a newcomer that may be promoted while it lacks a value, which we did not try. The test is the case `[every block]`, which is expected to fail.

**Attacked.** A second reader put a last copy on one bad block. The first fix kept it for ever, so that no other value of its group got a backup again. The rule for bad blocks mends that, and its test failed without it.
