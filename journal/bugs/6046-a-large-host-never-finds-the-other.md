# Bug 6046: a large host's put never asks the other large host

**Found by** a model that tested stores at their limits.

**How it showed.** Fourteen empty hosts had 64 MiB, and two had 256. A put of 100 MiB on either of the two raised `StoreFull`, for good.

**Cause.** A node has at most twelve ordinary groups, whose backups are chosen by the count of groups alone.

**Fix.** Once all twelve have refused a put, its node asks twenty other hosts for their room every 2 s: the newest four, and the sixteen with the largest stores. The first that has enough gets a group, as a steady consumer would.

**Not built.** Asking all hosts in turn. In a large cluster that is full, that would be handshakes from all to all.

**What is left.** Among over 33 hosts of one size, the few that have room may not be among those asked. With `--copies 3` only one of the backups is chosen by its room.

**Test.** `a_put_finds_the_only_other_host_that_has_room_for_it`, in `testing/sim/tests/layouts/filling.rs`.

**Still open.** On 5b1ad413, beside seven other scenes on cores of their own, the finder's scene failed again: both puts raised `StoreFull`. It had passed when the fix was made. The cause is not known, and it has no expected failure yet.
