# 3222: the copies on a dead spill disk still count

**Found by** a model that tested the operator's tools.

**How it showed.** Every read and write of a backup's spill disk failed, and its node logged that. A minute later `status` had no value short of a backup, beside an empty third host.
The owner's death then left 20 of 40 values with no copy.

**Cause.** The protocol is told nothing of a failed read. The only mend is into the same host's memory, which is full and can't spill any more, and no copy is condemned
while the whole disk fails. A scrub would not help, since the failure has been seen.

**Fix.** Such a copy is [in doubt](../decisions/scrubbing.md): it is kept, but does not count, and its group moves to another host.

**Test.** `test_the_copies_on_a_dead_disk_are_made_again_elsewhere`, `test_a_bad_disk_that_nobody_reads_is_replaced` and `test_copies_do_not_count_during_an_outage_of_their_disk` in `tests/keeping/test_spill_disks.py`.
