# Bug 1162: old hosts could not be drained onto two that they can't dial

**How it showed.** Two old hosts were drained, to leave two new ones behind a firewall. Neither drain ended.

**Found by.** A tester of the fix for [bug 912](912-two-walled-hosts.md), which caused it.

**Cause.** The new hosts were shut off as the newer half, and the hosts that were being drained still counted against them.

**Fix.** That fix is undone, and no host looks for walls.

**Cost.** Bug 912 is open again.

**Test.** `test_old_hosts_are_drained_onto_two_that_they_cannot_dial` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester reran the find's script once: both drains ended, and no host was shut off. No fault was tried during those drains. That its test fails without the fix was not checked.
