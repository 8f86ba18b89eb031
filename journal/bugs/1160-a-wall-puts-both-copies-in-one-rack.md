# Bug 1160: a one-way firewall put both copies in one rack

**How it showed.** A firewall stopped new connections into the second of two racks. Within 30 s every backup had moved beside its owner. The first rack died, and a checkpoint was lost.

**Found by.** A tester of the fix for [bug 912](912-two-walled-hosts.md), which caused it.

**Cause.** Hosts whose dial-backs failed were taken for unfit, and their copies discarded, though values cross such a wall both ways.

**Fix.** That fix is undone, and no host looks for walls.

**Cost.** Bug 912 is open again, and can lose data behind a wall that stops full packets both ways.

**Test.** `test_backups_stay_in_a_rack_that_cannot_be_dialled` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester reran the find's script once: all 30 values outlived the first rack. The scripts of bugs 741, 747, 910, 912, 913 and 914 still passed, once each. With the last keeper behind a closed port, the puller was killed, the puller paused and the source paused in mid-repair, once each, and a checkpoint then outlived that keeper intact. That its test fails without the fix was not checked.
