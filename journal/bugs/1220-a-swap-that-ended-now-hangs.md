# Bug 1220: a swap between two full hosts that used to end now hangs

**How it showed.** Two hosts of 508 MiB each sent the other one message with 368 MiB of carried values, of which a second worker there held 128 MiB already. Then everybody let go. Neither message came, in 2 runs of 2. With 700 MiB they do.

**Found by.** A tester of the fix for [bug 941](941-what-is-set-aside-has-no-bound.md), which caused it. The same swap with no shared values is [bug 530](530-two-full-hosts-swap-messages.md).

**Cause.** A host now vouches for only 64 MiB of such values, so each sender keeps more, and neither has room for the other's message.

**Still open.** No fix was tried. A limit that grew with `--memory` would only move the edge. The fix of bug 941 stays, since that bug could run a node out of memory.

**Test.** `test_two_full_hosts_swap_values_that_the_other_partly_has` in `tests/test_set_aside.py` is expected to fail.
A second reader found that it shows a hang: nothing came in 40 s, and with 700 MiB both messages came in 3 s.

**Gone.** [Carried bytes now live in the handle](../decisions/carried-in-the-handle.md). The case passes, in `tests/puts/test_waiting_for_room.py`.
