# Bug 6243: a salvage waits 5 s for each value on a hung disk

**Found by.** A model that tested saves and disks on real nodes.

**How it showed.** With no leader and one hung spill disk, a salvage of 60 values had not ended after 45 s, though a sound host had each in memory.

**Cause.** It asked its own store and then the keepers in a fixed order, and learned nothing from a stall.

**Fix.** A store that has taken a second or more over one read is asked after the other keepers. No store is asked twice for the same bytes. The same salvage took 11.5 s.

**Test.** `test_a_store_whose_disk_hangs_is_asked_last` in `tests/saves/test_salvage.py`.

**Cost.** None.

**Left.** A value whose only copy is on the hung disk still takes 5 s, since only asking shows that it is not in memory ([bug 6373](6373-last-copies-on-a-hung-disk.md)).
