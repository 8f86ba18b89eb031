# Bug 2: ordinary load kept repairs from running on hosts that had room

**How it showed.** While workers kept fetching, or kept putting on hosts that spill, values still had one copy 40 s after a death, and the next death lost them.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A repair had spares evicted or copies spilled, and looked again 500 ms later. A fetch or a put had taken some of the room by then.
What it asked for also left out however far the store was beyond its capacity.

**Fix.** A repair that lacks room is tried in every turn, ahead of waiting backups and puts, and again straight after spares have been evicted for it. On a host whose
disk works it may overdraw by its own size, as a backup may, and backups lose their allowance for spilling while it waits. Repairs have a timer of their own, so a
long `--expel-after` does not slow them.

**Cost.** On a full host a repair now gets freed room before a waiting put does. A host that spills can be beyond `--memory` by one repaired value, until the disk has caught up.

**Test.** `test_a_repair_gets_the_room_of_spares_while_fetches_make_more` and `test_a_repair_gets_room_on_a_host_that_spills_while_puts_go_on` fail on the old code.

**Checks replaced.** The simulator's driver evicted spares and then refused the repair anyway, as the daemon did. It now takes that room.

**Attacked.** A second reader ran the four scripts that first showed it again, on shared cores, and set repairs against each other, which found [bug 170](170-repairs-move-in-a-herd.md).
The simulator's driver is now as the daemon is, and excuses less. The audit's `repair_may_run` and the check's allowance under `delay` were [tightened later](../runs/test-changes.md#the-time-that-the-judges-give-a-repair-bug-2).
One record of the light run `spill-deaths` was judged again with no time for copying, so that each repair was due in 5 s and not in up to 29 s. It still held. That is too little to change the judge by.
