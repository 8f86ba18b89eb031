# 3342: a stop gives backups the room that last copies need

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, seven of nine hosts that stop together fill the other two (128 MiB) with second copies, and lose 14 of 99 values of 1 MiB.

**Cause.** `Host::hand_over` orders a plain drain, which also moves groups that have an heir. Last copies don't come first, and no backup gives way to one. The fix of bug 3002 left this.

**Fix.** Once no host has room for last copies, [backups give way to them](../decisions/placing-by-room.md).

**Test.** `test_last_copies_get_room_before_backups` in `tests/leaving/test_stops.py`.
