# Bug 913: no repair went to a host that was shut off, though it was the only one left

**How it showed.** The third host of three had its port closed, but could pull. The other two died 30 s apart, and 30 of 60 saved values raised `ValueLost`.

**Found by.** A tester of the fix for [bug 741](741-a-host-that-cannot-be-dialled.md), which caused it.

**Cause.** Being shut off ruled a host out, where it should only put it last.

**Fix.** A group that is short of keepers that answer, and has no sound host to turn to, is repaired as if nobody were shut off. `status` still does not count such a copy, and no drain ends on one.
A sound host that is full still counts as one to turn to.

**Cost.** A sound backup that was silent for seconds could lose its place to such a host. That was [bug 1080](1080-a-paused-backup-gave-way-to-a-shut-off-host.md).

**Test.** `test_copies_leave_a_host_whose_port_is_closed_and_return_when_it_is_open` in `tests/networks/test_shut_off_hosts.py` now also demands those copies before the port is opened, and fails without the fix.

**Attacked.** A tester reran the scripts that first showed bugs 910, 911 and 913, once each, and they pass; the new tests were read, but not run without the fixes. On three hosts, of which one had its port closed, the sound backup was then paused for 10 or 12 s, the owner killed, and the closed host ended later: in 7 such runs, and 2 without the pause, all 60 values were read after each death. But wherever the keepers were listed, the closed host had taken the paused backup's place and become the owner, which it did not before the fix, and the backup came back into the group only afterwards, apparently from the copies that it still had. Two runs in which that backup was expelled showed nothing more, since it had not joined again after 8 s, with or without the fix, and one that has evicted its copies was not tried.
