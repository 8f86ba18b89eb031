# Bug 6264: one long message from each worker can deadlock a gather

**Found by.** A model that attacked the fix of [bug 6042](6042-each-sender-passes-a-full-mailbox.md), which caused it.

**How it shows.** Twelve workers each send a root 4 MiB, which is three quarters of its store. The root does not receive yet, but first sends each of them 40 MiB, or calls `Team.join` with them. Nobody moves again, and no call without a timeout raises. Before that fix, such a program ran if its messages took under five quarters of the store.

**Cause.** Beyond half of the store, [a body waits for its receiver to read](../decisions/room-for-long-bodies.md). A worker makes that room unasked only while its own body is in line, and not in other waits.

**Not fixed.** It is of [bug 3277](3277-messages-can-deadlock.md)'s kind, and within what the manual said, that `send` waits at 16 MiB unread. The fix of 6042 was kept, since without it a gather that does receive fails. None of these was built.

| way | against it |
| --- | --- |
| Clear the store in a throttled `send` too. | It leaves `Team.join`, and every wait outside Moorings. |
| Grant beyond half once the line has stood still for some seconds. | That is 6042 again, for a root that is busy for longer. |
| The node tells a receiver that others wait for it, and its heartbeat thread moves up to three quarters of a store to the process's own memory. | This looks right, since it runs every old program in no more memory. It needs a new notice, and a copy that does not delay the heartbeat. |

**Test.** `test_each_worker_may_send_one_body_before_the_root_receives`, in `tests/messages/test_many_senders.py`, is expected to fail.
