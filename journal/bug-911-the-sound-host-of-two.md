# Bug 911: the sound host of two shuts itself off

**How it showed.** A second host was added wrongly to one with `--copies 1`. After it had gone, `status` said for good that the first one's values were short of a backup. If it could not dial out, draining it never ended.

**Found by.** A tester of the fix for [bug 741](bug-741-a-host-that-cannot-be-dialled.md), which caused it.

**Cause.** Neither of two hosts can tell whose fault a failed dial-back is, so both are shut off. Only a success ended that.

**Fix.** A host is not shut off while it is alone, or while every other is being drained. Such a drain may as well move the values from the sound host to the other, since the two cases look alike.
But a host gets them only if it can pull them, and since [the second fix of bug 741](bug-741-a-host-that-cannot-be-dialled.md) one that can't be dialled serves them all the same.

**Cost.** If all the other hosts are drained, the last one counts for a copy though it can't be dialled.

**Test.** `test_a_host_that_is_left_alone_is_not_shut_off` and `test_the_second_of_two_hosts_can_be_drained_though_it_cannot_dial` in `tests/test_shut_off_hosts.py` fail without the fix.
