# Bug 3506: repairs take each other's room

**Found by** a model that tested the core under faults.

**How it showed.** Four hosts were 53% full, and `irreplaceable` was empty. One died. In about half of the clusters 16 values never got a backup again, and a second death 15 s later lost them. So it went in 3 of 10 random clusters that were filled until just before the warning.

**Cause.** `irreplaceable` packs the largest group first, onto the host with most room. Owners choose newcomers by the count of groups, in `Placement::newcomer`. So a small group can take part of the only room for a large one, though it would have fitted elsewhere, and nothing moves it again.

**Fixed in part.** Groups of small values are now [small](../decisions/placing-by-room.md), so that scene can't be set any more. With single values of those sizes the repairs can still jam.
So `irreplaceable` no longer assumes a good order: it names a host if its other groups together could take the room of one with a large value, on every host that has it.

**Fix.** A newcomer that stays full [moves other groups away](../superseded/making-way.md), if that makes enough room. What needs two moves in a row is [bug 3881](3881-groups-do-not-change-places.md).

**Test.** `test_a_death_after_groups_have_made_way_loses_nothing`, in `tests/keeping/test_repairs.py`, failed before in both cases. `test_repairs_make_way_for_each_other` has the first scene, which jammed only in some runs.

**Since then** the planner has given way to [overdrafts and moves](../decisions/overdrafts-and-moves.md), and the tests still pass.
