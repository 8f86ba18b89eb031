# Bug 913: no repair went to a host that was shut off, though it was the only one left

**How it showed.** The third host of three had its port closed, but could pull. The other two died 30 s apart, and 30 of 60 saved values raised `ValueLost`.

**Found by.** A tester of the fix for [bug 741](bug-741-a-host-that-cannot-be-dialled.md), which caused it.

**Cause.** Being shut off ruled a host out, where it should only put it last.

**Fix.** A group that is short of keepers that answer, and has no sound host to turn to, is repaired as if nobody were shut off. `status` still does not count such a copy, and no drain ends on one.
A sound host that is full still counts as one to turn to.

**Cost.** None.

**Test.** `test_copies_leave_a_host_whose_port_is_closed_and_return_when_it_is_open` in `tests/test_shut_off_hosts.py` now also demands those copies before the port is opened, and fails without the fix.
