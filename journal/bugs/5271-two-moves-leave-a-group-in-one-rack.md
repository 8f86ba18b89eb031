# Bug 5271: two moves leave a group in one rack

**Found by** reading [the moves](../decisions/overdrafts-and-moves.md), in [their check](../runs/checking-overdrafts-and-moves.md).

**How it shows.** Two keepers of a group are full, and each offers its place to a host of the same rack. Either move alone would leave two racks. Both are made, and the group is in one until it is repaired again.

**Cause.** Only the giver looked at racks, and an offer waits at its taker for up to a second. The owner made whatever move it was asked for.

**Fix.** The owner, which makes one move at a time, applies the same test to the keepers that the group has then.

**Test.** `no_move_leaves_a_group_in_one_rack`, in `crates/protocol/src/keeping/repair.rs`.
