# 3971: a host that was lent under the same secret does not rejoin by itself

**Found by** the model that fixed [bug 3932](3932-a-lent-host-never-rejoins.md), of which it is the rest.

**How it shows.** The host at a cluster's only join address serves in a later cluster with the same port, socket and secret. `init` allows that only while the first cluster is silent. Started again as before, the node refuses the first cluster's invitations. Its log says to give it a member's address in `--join`, which works.

**Cause.** That refusal is the fix of [bug 3862](3862-an-old-node-that-wakes-during-a-restart.md).

**Given up.** The node sees the same whether the later cluster has ended or is only silent. In the second case, to join the earlier one gives older objects, which is worse than this wait.

**Test.** `test_it_rejoins_after_a_trial_with_the_same_secret`, in `tests/membership/test_founding.py`, is expected to fail.
