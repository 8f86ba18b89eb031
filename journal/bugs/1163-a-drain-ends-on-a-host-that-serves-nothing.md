# Bug 1163: a drain ended on a host that could serve nothing

**How it showed.** With `--copies 1`, the second of two hosts could take full packets but send none. A drain of the first ended, and left the only copy out of everybody's reach.

**Found by.** A tester of the second fix for [bug 911](911-the-sound-host-of-two.md), which caused it.

**Cause.** The last host that was staying was never shut off. That it can pull does not show that it can serve.

**Fix.** That fix is undone, so the drain waits for a sound host.

**Cost.** Bug 911 is partly open again.

**Test.** `test_no_drain_ends_on_a_host_that_can_send_no_full_packets` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester reran the find's script once: the drain waited, and the value could still be read. The test of what is open again of bug 911 failed as expected in 9 runs of 9. That its test fails without the fix was not checked.
