# Bug 840: full hosts that all send to all wait for each other

**How it showed.** Five hosts of 80 MiB each sent the same carried values, 93% of a store, to all the others, and dropped their own. Most got no message in 45 s. With one sender at a time, all twenty arrive.

**Found by.** A tester of the second fix for [bug 530](530-two-full-hosts-swap-messages.md). It is older than that fix, which did not mend it, and has been [undone](841-set-aside-values-and-fetches-add-up.md).

**Cause.** As bug 530's, but a sender's room is free only when all its receivers have a value.

**Still open.** No fix of its own has been tried. A sender could move the values that only its outgoing parcels hold out of its store, and serve them from there. That is up to a storeful, so it has bug 841 to solve too, unless they go to a disk.

**Test.** `test_five_hosts_each_send_such_a_message_to_all`, in `tests/puts/test_waiting_for_room.py`, is expected to fail.

**Gone.** [Carried bytes now live in the handle](../decisions/carried-in-the-handle.md). The case passes, in `tests/puts/test_waiting_for_room.py`.
