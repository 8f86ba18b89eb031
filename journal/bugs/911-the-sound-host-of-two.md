# Bug 911: the sound host of two shuts itself off

**How it showed.** A second host was added wrongly to one with `--copies 1`. After it had gone, `status` said for good that the first one's values were short of a backup. If it could not dial out, draining it never ended.

**Found by.** A tester of the fix for [bug 741](741-a-host-that-cannot-be-dialled.md), which caused it.

**Cause.** Neither of two hosts can tell whose fault a failed dial-back is, so both are shut off. Only a success ended that.

**Fix.** A host that is left alone is no longer shut off.

**Given up.** The drain waits until the firewall is opened. We tried never shutting off the last host that is staying. A drain then ended on a host that could serve nothing (bug [1163](1163-a-drain-ends-on-a-host-that-serves-nothing.md)), which is worse than waiting, so that was undone.
A dial-back that says which half failed is untried. `test_the_second_of_two_hosts_can_be_drained_though_it_cannot_dial` is expected to fail.

**Cost.** None.

**Test.** `test_a_host_that_is_left_alone_is_not_shut_off` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester reran the first script, which passed, and saw the drain's test fail on the code before. With one copy, values that were drained onto a host with a closed port were later drained off it and read; with two copies such a drain is refused as before. But a drain also ended on a host that could take full packets and send none, which left the only copy out of reach (bug 1163, 3 of 3 runs). With two hosts staying behind the firewall, the drain hung (bug 1162).
