# Bug 3885: an undone drain leaves the other hosts full

**Found by** a model that fixed bugs of room, from a tester's lead.

**How it showed.** Three hosts were 72% full. A drain of one failed for want of room, or was interrupted. Puts that had fitted before then raised `StoreFull`.

**Cause.** The groups that had moved stayed where they were. So two hosts were full, and the third had no backup with room.

**Fix.** Such a drain asks to have its groups [moved](../superseded/making-way.md) back. It asks once, so a group that is being repaired just then stays. An interrupted drain that would have fitted moves nothing back.

**Test.** `test_an_undone_drain_leaves_room_for_puts` in `tests/leaving/test_drains.py`.
