# Bug 6267: `close` says nothing of mail that was lost just before it

**Found by.** A model that attacked the fix of [bug 6162](6162-close-returns-before-mail-that-a-cut-loses.md), which left it.

**How it shows.** A task sends its result, its node is killed, and the task then closes its worker and exits with 0 and no word. Had the node died just after `close` began, that would have raised.

**Cause.** A worker does not know which of its messages are safe until it asks, and one that has lost its node can't ask. So `close` takes it to have nothing to wait for.

**Fix.** At its chores, a node notes how far it has read each worker's requests, and which mail is unsafe. Once that mail is safe, it writes the position in their shared memory, which outlasts it. A worker that has ended says on standard error, at `close` or at its exit, that its messages may be lost, if all of these hold:

- It sent a message to another host that no `flush`, `publish` or `dumps` has confirmed.
- Its last such message is beyond that position.
- No call has raised `Expelled`. Reading `alive` and dropping a handle raise nothing, and so don't count.
- Its own process has not closed the `LocalCluster`, which kills the nodes. Otherwise most short programs would end with a complaint.

It does not raise, since programs that close the workers of dead nodes as they recover have always been able to.

**What failed.** The first version wrote the position only for open sessions. But an expelled worker hangs up at once, so it never heard that its stopping node had delivered its mail. The node now keeps that memory until then.

**Cost.** A comparison and a store for each send, and a look at each session in the chores.

**Left.** The position lags by about a second, and longer while any mail of that host is unsafe. So a worker may complain of messages that did arrive, which is why it says that they are "not known" to have. A call that the library makes and whose `Expelled` it swallows, as a pool may, counts as having told the program.

**Tests.** `test_close_tells_of_messages_that_were_lost_just_before_it` and the five after it, in `tests/messages/test_waits_for_safety.py`.
