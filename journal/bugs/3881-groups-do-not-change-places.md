# Bug 3881: groups don't change places for a repair

**Found by** the model that fixed [bug 3506](3506-repairs-take-each-others-room.md).

**How it shows.** A value of over half a store loses a keeper. It would fit if one group moved to a second host, and another from there to a third. It stays short of a backup, so a second death loses it.

**Cause.** A host [made way](../superseded/making-way.md) only by moves that fitted as things stood.

**Fix.** A newcomer with no such moves [asks a second host](../superseded/making-way.md#a-second-host) to make way for one of its groups. Other rearrangements are [bug 3981](3981-longer-rearrangements.md).

**Test.** `test_two_groups_change_places_to_make_way`, in `tests/keeping/test_repairs.py`, failed before.

**Since then** the planner has given way to [overdrafts and moves](../decisions/overdrafts-and-moves.md), and the tests still pass.
