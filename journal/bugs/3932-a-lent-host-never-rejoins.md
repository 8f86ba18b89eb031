# 3932: a host that was lent to another cluster never rejoins

**Found by** a model that tested the fixes of the log.

**How it shows.** The node at a cluster's only join address is stopped. Its host serves in a trial cluster of two, with the same port and socket and another secret, which is then stopped too. Started with its usual command, the node never joins.
Its log says only that it has found no cluster, and to run `init`, which founds a second one. Before the fix of [bug 3862](3862-an-old-node-that-wakes-during-a-restart.md) it joined.

**Promise.** A restart needs the same command and nothing else. An error says what happened and what to do.

**Cause.** The note beside the socket has the trial's founding, so `Control::dispatch` drops the earlier cluster's invitations, and logs nothing. The note does not depend on the secret, though a cluster with another secret can't be the one that this node belongs to.

**Fix.** The note has 32 bits that are derived from the secret, and counts only under that secret. A node that does refuse an invitation says so in its log and in `status`, with the way to join, and no longer advises `init`.
[Bug 3971](3971-a-host-lent-under-the-same-secret.md) is what is left.

**Test.** The first and third in `tests/membership/test_founding.py`.
