# Bug 2901: a ready line misses a group

**Cause.** A new node took "no member that answers knows of a group" for "there is none". [The reading that found it](../runs/reading-groups-and-sums.md#bug-2901-a-ready-line-misses-a-group) has the scene.

**Fix.** A keeper that reaches the log has its group recorded, so a group stays unrecorded only if the log loses all its keepers. A new node notes the members that the log last heard within 1 s of its predecessor.
It treats them as the last keepers of a recorded group: it waits while they are silent, and warns if they are expelled. One that renews, leaves, is restarted or is called dead no longer counts.
Only the ready line depends on this, and the simulator never asks for one.

**Cost.** If two hosts die together and one is restarted, its line waits about 30 s and warns, even if they shared no group. A host that died earlier holds up nothing.
Waiting for every silent member would hold up each restart beside a dead host, and then warn of it.

**What that left.** The line still missed a group on a silent host, and restarting that host then lost the value.

- The predecessor or the backup was expelled before the successor started. The table then said nothing of it.
- The log lost the two at different times. For example, the backup had been silent for a while, woke only during the outage, and fell silent again.

**Second fix.** No survivor can tell the second case from a host that was dead throughout, so no rule is both exact and safe. We chose the safe side: the line warns of every member that neither this node nor the log hears.
It does not wait for them. The warning is what stops the next restart, and waiting would add up to 30 s to each restart beside a dead host, only to warn in the end.

For the first case the table keeps *strays*: nodes that were expelled for their silence, until a node joins at the same address. The line warns of those too.
To warn of all would stop every rolling restart for good, once one host had been scrapped. So a stray does not count if the log heard the predecessor after expelling the stray, or the other way round: that one would have had their group recorded.
A cluster that nobody has left or restarted in skips all this, so a start is as quick as before.

**Its cost.** A restart beside a host that died under 30 s before has a warning, though nearly always needlessly. So have all but the last of several hosts that died together.

**Not covered.** A host that an operator has expelled by hand is taken to be accounted for. So is a long-expelled one, by a node that starts at a new address and so replaces nobody.

**Test.** `the_paused_last_keeper_of_an_unrecorded_group_is_awaited` and those after it, in `crates/protocol/tests/hosts/restarts.rs`. `a_successor_warns_of_a_silent_keeper_however_long_ago_the_log_lost_it` fails without the second fix.
