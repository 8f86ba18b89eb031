# Bug 6287: a long message that waits for room keeps its host's other long messages out

**Found by.** A model that attacked the second round of fixes to [the room for long bodies](../decisions/room-for-long-bodies.md). The fix of bug 6261 caused it, and commit ac44cf98 does not have it.

**How it shows.** A root's store is full of arrays that it is using. One worker's 40 MiB waits for room there. Another worker of the same host sends 100 KB, which wait 43 s, until the large send raises `StoreFull`. The root has nothing unread.

**Cause.** A grant that has had no bytes for a second marks its host as stopped, and that host's other offers keep their places. But here it is the receiver that is not pulling, for want of room.

**Not fixed.** No attempt has been made. Only a pull that has room can show that its source has stopped, so `Grants::serve_line` must learn which those are.
The fix of 6261 stays, since without it one dead host holds up every other host's long messages for 30 s, and this takes a store that is full of arrays in use.

**Test.** `test_a_body_that_waits_for_room_holds_up_no_shorter_one_from_its_host`, in `tests/messages/test_full_receivers.py`, is expected to fail.
