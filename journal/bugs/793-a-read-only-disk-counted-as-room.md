# Bug 793: a read-only spill disk counted as room

**How it showed.** A host's spill disk became read-only. Until a write had failed, `status` counted its free space as room for repairs, and so did not warn that other hosts could not be replaced.

**Found by.** A tester of the fix of [bug 449](449-a-full-disk-counted-as-room.md).

**Cause.** The node asked only how much was free.

**Fix.** It also asks whether it may write there. A user's quota is still noticed only by the first write that it refuses: that was not tried, and the file system's free space does not show it.

**Cost.** One more system call, twice a second, on a thread of its own.

**Test.** `test_status_counts_no_room_on_a_disk_that_has_become_read_only`, in `tests/keeping/test_spill_disks.py`, fails without the fix.

**Attacked.** A tester saw the test, which remounts a real disk both ways, fail without the fix and pass with it. The rest was only read: the new check changes only the free space that a node reports. A quota, and a directory whose permissions change, were not tried.
