# Bug 6248: a few hung blocks keep a disk's sound copies from other hosts

**Found by.** A model that tested faulty spill disks.

**How it shows.** 12 MB of a spill disk hang on every read, and other hosts try to fetch the values there. Their fetches from the sound part then time out too, for as long as the blocks hang, though that host's own workers read them. Those copies still count. A repair, a drain, a stop and a salvage read by the same path.

**Cause.** `DISK_TURNS`, in `crates/transport/src/spilled.rs`, has 16 turns for all that a node serves from its disk. A read that hangs keeps its turn after its request has been given up.

**Not fixed.** It was left for worse bugs, and no fix was tried. The node's own readers get a new thread for each that hangs, and these should too.

**Test.** `test_hung_blocks_keep_no_sound_copy_from_another_host`, in `tests/keeping/test_hung_blocks.py`, is expected to fail. It has one copy of each value, in place of the other keeper's death. It is not strict, since it depends on where the copies lie.
