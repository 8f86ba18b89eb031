# 3223: a dead spill disk stops its host's fetches

**Found by** a model that tested the operator's tools.

**How it showed.** Reads and writes of one host's spill disk failed. A worker there fetched five values and kept none. The sixth raised `Unavailable` after 45 s, though its owner had it in memory.

**Cause.** `bring_back` and `mend_files` keep the other keeper's bytes in the room that is meant for fetches, and give up the file. Such a copy can be neither evicted nor spilled.

**Fix.** A file that has failed is given up only if its bytes fit within the capacity, or the disk has passed a trial. Otherwise it stays, [in doubt](../decisions/scrubbing.md), so the fetched bytes can leave memory again.

**Test.** `test_a_host_with_a_dead_disk_fetches_from_the_other_keeper` in `tests/keeping/test_spill_disks.py`.
