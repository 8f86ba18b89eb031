# Bug 1161: the larger side of a wall was shut off for good

**How it showed.** Three new hosts behind a firewall joined two old ones. One of the three restarted, and from then on all three were shut off, and their puts raised `NotSaved`.

**Found by.** A tester of the fix for [bug 912](912-two-walled-hosts.md), which caused it.

**Cause.** Hosts that were shut off did not count for their side. So once two against two had shut the newer off, that side never grew.

**Fix.** That fix is undone, and no host looks for walls.

**Cost.** Bug 912 is open again.

**Test.** `test_old_hosts_are_drained_onto_two_that_they_cannot_dial` in `tests/networks/test_shut_off_hosts.py` puts on such a side, at two against two.

**Attacked.** A tester reran the find's script once: no host was shut off before or after the restart, and all 6 puts were saved. By reading, no rule is left that counts sides. That its test fails without the fix was not checked.
