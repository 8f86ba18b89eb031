# Bug 6046: a large host's put never asks the other large host

**Found by** a model that tested stores at their limits.

**How it showed.** Fourteen empty hosts had 64 MiB, and two had 256. A put of 100 MiB on either of the two raised `StoreFull`, for good.

**Cause.** A node has at most twelve ordinary groups, whose backups are chosen by the count of groups alone.

**Fix.** Once all twelve have refused a put, its node asks twenty other hosts for their room every 2 s: the newest four, and the sixteen with the largest stores. The first that has enough gets a group, as a steady consumer would.

**Not built.** Asking all hosts in turn. In a large cluster that is full, that would be handshakes from all to all.

**What is left.** Among over 33 hosts of one size, the few that have room may not be among those asked. With `--copies 3` only one of the backups is chosen by its room.

**Test.** `a_put_finds_the_only_other_host_that_has_room_for_it`, in `testing/sim/tests/layouts/filling.rs`.

**It failed again.** On 5b1ad413 both puts of the finder's scene raised `StoreFull`, in three runs of three. Either put alone was saved in 0.4 s, which is all that the test above tries.
While both waited, `stats` showed 24 values of 2.5 GB in 200 MiB of memory. A put has an attempt in each group that it has tried. They share its bytes, but the host's count of what it keeps had them once for each. So each large host answered the other that it could keep nothing more.

**The second fix.** The room that a host tells of, to a put, a repair, a move or a drain, counts a put once. The finder's scene then passed three runs of three. The test is `the_only_two_hosts_that_have_room_find_each_other_at_once`, beside the first.
Two uses still count each attempt, since they are asked for every message or value, and the correction goes through all open puts: whether a host is half full, and whether a repair may keep a copy that has already been fetched.
