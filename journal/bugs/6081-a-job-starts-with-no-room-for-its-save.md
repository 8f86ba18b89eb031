# 6081: a job starts with no room for its save

**Found by** a model that tested the operator's tools.

**How it showed.** A checkpoint of 3,000 arrays of 1,000 bytes took 12.7 MB of a disk of 20 MB. The next job started, ran to its end, and could not be saved.

**Cause.** The check compared the free room with the values' own 3 MB. Each value takes whole blocks, and an inode.

**Fix.** It adds up the blocks and the files of the saves that the job has loaded, without values that only outdated names hold, and compares both with what the disk has free.

**Cost.** A job's start makes one `lstat` for each file of its save. A quota is still not seen until it is used up.

**Test.** `test_the_room_for_small_values_is_counted_in_blocks_and_files` in `tests/saves/test_checkpoints.py`.
