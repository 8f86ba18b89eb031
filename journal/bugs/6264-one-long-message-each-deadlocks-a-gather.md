# Bug 6264: one long message from each worker can deadlock a gather

**Found by.** A model that attacked the fix of [bug 6042](6042-each-sender-passes-a-full-mailbox.md), which caused it.

**How it shows.** Twelve workers each send a root 4 MiB, which is three quarters of its store. The root does not receive yet, but first sends each of them 40 MiB, or calls `Team.join` with them. Nobody moves again, and no call without a timeout raises. Before that fix, such a program ran if its messages took under five quarters of the store.

**Cause.** Beyond half of the store, [a body waits for its receiver to read](../decisions/room-for-long-bodies.md). A worker makes that room unasked only while its own body is in line, and not in other waits.

**Fix.** When the same body has been first in a receiver's line for a second, its node asks it to move its unread bodies to its own memory. A thread of the library does that, so it does not matter how the program is waiting. The node stops asking once its workers have three quarters of a store that they have moved and not read. A line means that the store has half, so every gather of up to five quarters ends, as it used to.

| way | against it |
| --- | --- |
| Clear the store in a throttled `send` too. | It leaves `Team.join`, and every wait outside Moorings. |
| Grant beyond half once the line has stood still for some seconds. | That is 6042 again, for a root that is busy for longer. |
| Move them on the heartbeat thread. | It copies no body of over 32 MiB, so as not to fall silent. |
| Give each worker its own bound. | A host with a hundred idle receivers would take a hundred stores of memory. |
| Move them, and nothing else. | That empties the mailbox, which frees the senders that it throttled. They could then use up the bound ahead of one that has yet to send its only message. So a full mailbox stays full until the program looks at its mail. |

All five were judged by reasoning, and not built.

**Cost.** Such a gather stands still for about a second for each half of a store, and its bodies are copied once more. A host's idle receivers may take three quarters of the store's size in their own memory, and the last move may add what the store then holds. That is outside `--memory`. A call that receives waits for a move that is under way.

**Left.** A stopped process moves nothing, and nor does one with no memory to spare. The simulator does not run this rule, since it has no library. Beyond the bound, senders still wait for their receiver, as in [bug 3277](3277-messages-can-deadlock.md).

**Tests.** `test_each_worker_may_send_one_body_before_the_root_receives` and the two after it, in `tests/messages/test_many_senders.py`. Four older tests there took the line to begin at half of the store, and now fill the bound first.
