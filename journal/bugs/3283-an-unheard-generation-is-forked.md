# 3283: a host that hears of no later generation makes a second cluster

**Found by** the model that fixed [bug 3006](3006-a-returning-host-forks-the-cluster.md), as a gap in that fix.

**How it showed.** One of two hosts was cut off and declared dead. A third was added, and a name was published again. The cut healed while the first was being restarted and the third was paused. A lookup on the returning host gave the older edition.

**Cause.** The new process proves the old one dead, so one voter of two recovers by itself. Only a node of the [later generation](../decisions/later-generations.md) could tell it not to, since nothing is on a disk.

**Fix.** That proof holds only until the machine boots again, so a small file lasts long enough. A node whose generation has left voters out writes the id of the one before beside its socket, before it acts on the new one.
Its successor tells whoever asks from such a generation, and that node's recovery is then never whole. See [later generations](../decisions/later-generations.md).

If that file is lost, [bug 3864](3864-an-emptied-folder-lets-a-generation-fork.md) remains.

**Test.** `tests/membership/test_recovering_the_log.py`, and `a_restarted_node_recalls_that_it_had_gone_on_without_the_other` in `crates/control/tests/log`, whose judge sees two clusters without the file.
