# Bug 3886: `status` counts on the room of a late host

**Found by** a model that fixed bugs of room, from a lead about [bug 3751](3751-status-times-out-beside-a-slow-host.md).

**How it showed.** The only host that could take a group did not answer in time. `irreplaceable` was empty, whatever room that host had.

**Cause.** With no offer, the group was taken for one that every member keeps.

**Fix.** Its keepers are named. While a host is late, `status` says that the hosts which answered could not make the repair, and not that there is no room.
A drain is unchanged. From reading, it fails for room only after a stall, and once each of its newcomers has answered.

**Test.** `test_status_does_not_count_on_the_room_of_a_late_host` in `tests/fetches/test_slow_links.py`.
