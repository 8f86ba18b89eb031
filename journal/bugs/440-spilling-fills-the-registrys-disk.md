# Bug 440: spilling filled the disk of a local cluster's registry, and every call hung

**How it showed.** `moorings run --spill-directory` had that directory on the disk of `$TMPDIR`. A put raised `StoreFull` once the disk was full. 30 s later every call waited without end,
even a fetch from the host's own memory. It breaks promises P86, P37 and P12.

**Found by.** A tester of the operator's tools.

**Cause.** Spilling took the disk's last block. On one machine the registry is a directory in `$TMPDIR`, and each renewal of a lease needs a new file. So every lease ran out.

**Fix.** Copies leave 64 MiB of the disk free, or a sixteenth of a smaller one (`spill/files.rs`). A writer looks before it takes its room, and again afterwards, since another thread or node may have counted on the same.
If the margin has gone, it gives the room back, and fails as on a full disk. The trial block that tells a bad block from a bad disk may come from the margin.

Another program could still fill that disk. So a renewal no longer needs a block: when a file can't be written for want of room, the registry writes the value as the target of a symbolic link (`registry/file.rs`).
A filesystem keeps a short target in the inode. A lease takes under 50 bytes, where ext4 keeps 59 and tmpfs 127. The link is proposed and renamed as a file is, and is read without being followed.

**Cost.** A disk holds up to 64 MiB less of copies. A record in a directory may be a link, which an older release can't read.
While the disk is full, longer records can't be written: a host can't join or be expelled, and a call that changes a name may raise `Unavailable`.
Only tmpfs was tried. A disk that has no inode left, or a filesystem that needs a free block to make any, still counts as a registry that is down.

**Test.** `test_spilling_leaves_room_for_a_registry_on_the_same_disk` and `test_a_local_cluster_goes_on_though_another_program_fills_its_disk`, in `tests/keeping/test_spill_disks.py`. Without its fix, the fetch of each times out.
`file.rs` has a test of the links.

**Attacked.** A tester reran the first case, going on although the disk is never quite full: the next put raised `StoreFull`, and the fetch worked. The test fails on the code before the fix. Four nodes then raced for a disk of 64 MiB for 25 s, with values of up to 4.6 MiB: 340 puts were confirmed, 456 refused, and 239 values read back whole. Racing writers took most of the margin for a moment, down to 0.3 MiB of 4, but no host was expelled. By reading, a user's quota is not seen, and leaves no margin.

**Attacked again.** A tester of the links kept the registry's disk full for 35 s and more, on tmpfs and on ext4, under four nodes with a limit of 6 s. Fetches, puts, lookups, sends and a take-over went on, also after one host was killed, and no worker was expelled. On ext4 a `publish`, an `unpublish` and a `connect` with a new name timed out, as this page allows, and a `publish` worked once there was room. The test fails on the code before the fix.
