# Bug 2901: a ready line misses a group

**Cause.** A new node took "no member that answers knows of a group" for "there is none". [The reading that found it](../reading-groups-and-sums.md#bug-2901-a-ready-line-misses-a-group) has the scene.

**Fix.** A keeper that reaches the log has its group recorded, so a group stays unrecorded only if the log loses all its keepers. A new node notes the members that the log last heard within 1 s of its predecessor.
It treats them as the last keepers of a recorded group: it waits while they are silent, and warns if they are expelled. One that renews, leaves, is restarted or is called dead no longer counts.
Only the ready line depends on this, and the simulator never asks for one.

**Cost.** If two hosts die together and one is restarted, its line waits about 30 s and warns, even if they shared no group. A host that died earlier holds up nothing.
Waiting for every silent member would hold up each restart beside a dead host, and then warn of it.

**Given up.** The line can still miss a group on a silent host in these cases, so the manual says that it vouches only for restarting a node that answers.

- The predecessor was expelled before its successor started, or had another address. The table then says nothing of it.
- The log lost the two at different times. For example, the backup had been silent for a while, woke only during the outage, and fell silent again. To the table, that is a host that was dead throughout.

**Test.** `the_paused_last_keeper_of_an_unrecorded_group_is_awaited` and the three after it, in `crates/protocol/tests/hosts/restarts.rs`.
