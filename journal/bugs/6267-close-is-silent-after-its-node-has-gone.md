# Bug 6267: `close` says nothing of mail that was lost just before it

**Found by.** A model that attacked the fix of [bug 6162](6162-close-returns-before-mail-that-a-cut-loses.md), which left it.

**How it shows.** A task sends its result, its node is killed, and the task then closes its worker and exits with 0 and no word. Had the node died just after `close` began, that would have raised.

**Cause.** A worker does not know which of its messages are safe until it asks, and one that has lost its node can't ask. So `close` takes it to have nothing to wait for.

**Not fixed.** To complain whenever such a worker has sent anything since its last `flush` would be right here. But it would also complain at the exit of every program whose `LocalCluster` has closed first, though those messages had long arrived. The node could keep a count of each worker's safe messages in their shared memory, which outlasts it. That was not built.

**Test.** `test_close_tells_of_messages_that_were_lost_just_before_it`, in `tests/messages/test_waits_for_safety.py`, is expected to fail.
