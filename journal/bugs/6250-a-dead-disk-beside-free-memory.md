# Bug 6250: a dead spill disk still counts while its host has memory free

**Found by.** A model that tested the operator's tools.

**How it shows.** Every read of a disk with 1.5 GB gives an error. The node found the copies one at a time, at 64 MB/s, and a death 12 s later lost 3 to 5 of 41 values. The manual says that such a disk is found in about 10 s.

**Cause.** A bad copy counted against its disk only if it still existed after the scrub's pause. With memory free, the node had mended it and dropped its file by then.

**Fix.** The verdict is taken at the read, whatever then becomes of the copy. The first error also [ends the limit on the scrub's rate](6176-a-damaged-spill-still-counts.md).

**Test.** `test_after_one_read_error_every_copy_on_a_dead_disk_is_checked_at_once`, in `tests/keeping/test_scrubbing.py`, shows the second change. The first matters only on a disk that is slow to fail and takes over 3 s to go through, and has no test of its own.
