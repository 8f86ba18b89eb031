# Bug 9: one second of read errors destroyed sound spilled copies

**How it showed.** Both keepers spilled to one file system, which gave `EIO` for a second. Every value that was fetched in that second raised `ValueLost` for good.

**Cause.** Any read that failed three times in 0.21 s counted as damage, and the copy was punched out of its file.

**Fix.** A copy is damaged only if three reads in a row give other bytes, or too few. After an error the file is kept. A local read goes to the back of its queue and carries on from where it was, while another keeper races it. A peer's pull is ended, and asks again.
That alone would leave a copy on a bad block unmended. So `daemon/mends.rs` pulls a value whose file has failed from another keeper, and gives the file up only once the bytes are in memory.

**Cost.** A last copy that gives errors for good now raises `Unavailable` at each fetch, not `ValueLost`, since nothing shows that it is lost. Its group's repair waits for it until it is dropped, as for a hung disk. A mend takes the room of one value.

**Test.** `test_errors_from_every_disk_delay_a_fetch_and_lose_nothing`. `test_a_copy_that_never_reads_again_is_mended_from_the_other` passed before too, and guards the mending.
