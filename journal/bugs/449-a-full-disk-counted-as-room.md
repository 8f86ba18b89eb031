# Bug 449: `status` took any spill directory for endless room

**How it showed.** Two hosts kept 60 MiB, and the third had 16 MiB and a disk with 1 MiB free. `irreplaceable` was empty, even after a host had gone and no repair could finish.

**Found by.** A tester of the operator's tools.

**Cause.** A host's room was reckoned from its capacity in the protocol, which has no limit if it can spill.

**Fix.** It is reckoned from its memory, what it has spilled, and what its disk has free. A thread measures that twice a second, so a disk that hangs holds up nothing. From a write that fails until one succeeds, the disk has no room.

**Cost.** One more thread with `--spill-directory`. A warning can outlast a disk's failure, until the host next spills. Hosts that share a disk each count all its room.

**Test.** `test_status_counts_only_the_room_that_a_disk_has` in `tests/keeping/test_spill_disks.py`.

**Attacked.** A tester reran the first case, which passes, and the test, which fails on the code before the fix. The warning came and went within 1.5 s as another program filled and freed the disk, stayed away when the directory was removed, and came when the disk was unmounted. A disk that has been made read-only still counts as room until a write to it fails.
