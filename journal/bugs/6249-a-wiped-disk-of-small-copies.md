# Bug 6249: the scrub finds only four damaged copies a second

**Found by.** A model that tested the operator's tools.

**How it shows.** 500 spilled values of 100 KB are overwritten. After 30 s about 120 had been found, and a death then lost 12 of the 65 values that were tried.

**Cause.** The scrub's one thread slept for 210 ms to confirm each mismatch.

**Fix.** That of [bug 6176](6176-a-damaged-spill-still-counts.md): it reads other copies until the second look is due. That look still slept 10 ms between its two reads, which would be 17 minutes for 100,000 copies, and now does not. A chunk is still condemned only after three reads that span 200 ms.

**Test.** `test_a_wiped_disk_of_small_copies_is_not_read_at_the_pace_of_their_confirmation`, in `tests/keeping/test_scrubbing.py`.
