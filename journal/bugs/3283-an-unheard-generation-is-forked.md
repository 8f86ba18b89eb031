# 3283: a host that hears of no later generation makes a second cluster

**Found by** the model that fixed [bug 3006](3006-a-returning-host-forks-the-cluster.md), as a gap in that fix.

**How it showed.** One of two hosts was cut off and declared dead. A third was added, and a name was published again. The cut healed while the first was being restarted and the third was paused. A lookup on the returning host gave the older edition.

**Cause.** The new process proves the old one dead, so one voter of two recovers by itself. Only a node of the [later generation](../later-generations.md) could tell it not to, since nothing is on a disk.

**Open.** Never recovering unasked would be safe, but two hosts are promised to survive a restart.

**Test.** `tests/faults/test_unheard_generations.py`.
