# Bug 3666: a drain onto a hung disk never ends

**Found by** a model that tested the fixes of where copies are kept.

**How it showed.** The only host that could take a drain's copies must spill them, and its disk hangs. The drain neither ends nor says why. Interrupting it undoes it.

**Cause.** The fix of bug 3011 is incomplete; cf8c3f30 hangs too. `lacks_room` needs the host to be `irreplaceable`, which counts a hung disk's free bytes as room.

**Fix.** A disk whose writes have stood still for 8 s counts as having no room.

**Test.** `test_a_drain_ends_though_its_targets_disk_hangs` in `tests/leaving/test_drains.py` is expected to fail.
