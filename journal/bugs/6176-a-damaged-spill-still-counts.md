# Bug 6176: a damaged spilled copy still counts 10 s later

**Found by.** A model that tried the project's admitted limits on real nodes.

**How it shows.** 24 blocks of a spill of 1.5 GB are overwritten, and the other keeper dies 10 s later. 16 or 17 values raise `ValueLost`.

**Cause.** [The scrub](../decisions/scrubbing.md) read 64 MB/s whatever it had found, so a round took 24 s.

**Fix.** After any find, by the scrub or by a fetch, every copy that has not been read since is due at once, and the limit on the rate is off until they all have been.
The scrub still rests for as long as each read took, which leaves half of the disk to the mending. A copy that is known to be damaged is no longer read, so a last copy that can't be mended does not keep the scrub in a hurry.

That alone still lost 1 value of 375. A chunk that differs is read twice more over 210 ms before it is condemned, and the scrub slept through that, which was 5 s for 24 blocks. It now reads other copies until the second look is due.

**What is left.** The first find still comes at the usual pace. One bad block on a large disk stays hidden for up to 16 s a gigabyte, and no rate can close that, since a disk can't be read whole in 10 s.
Putting every copy in doubt after a find would close the window after it, but would move a whole store for one bad block, and was not built.

**Test.** `after_one_find_every_other_copy_is_checked_at_once`, in `crates/spill/tests/disk.rs`.
