# Bug 6246: a spill disk that spoils every copy is never given up

**Found by.** A model that tested the operator's tools.

**How it shows.** A disk confirms writes and keeps none. The node mends each damaged copy, which pushes another onto the same disk. So 25 of 40 values had a bad copy at every moment, `status` said that none was short of a backup, and one death lost 11 or 12.

**Cause.** Only an error or a hang made the disk take a trial before its next write. The trial wrote zeros and never compared what it read, so this disk would have passed.

**Fix.** Damage calls for a trial too, and the trial compares a block that is not zeros. Nothing is spilled to a disk that fails it.
At first damage only marked the disk for a trial at its next write. A disk with one bad block would then have counted as having no room until some put happened to need it, so the trial runs at once.

**Test.** `test_a_disk_that_keeps_no_write_gets_no_more_copies`, in `tests/keeping/test_scrubbing.py`.
