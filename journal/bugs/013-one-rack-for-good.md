# Bug 13: a short pause of one rack left both copies in the other for good

**How it showed.** One of two racks was paused for 5 s. From then on even new puts had both copies in one rack, and losing that rack lost them.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The silent keepers were rightly replaced from the owner's rack. Those groups then had enough fit keepers, so nothing moved them back, and they stayed open for puts.

**Fix.** While a group's keepers are all in one rack and another has a fit member that is not full, the owner recruits it. It replaces a backup once it has everything.

**Cost.** Groups are copied twice for a rack's pause, and once when a second rack first joins. A small rack fills with backups of a large one, and a member that had no room is tried again each minute.

**Test.** `test_both_copies_leave_one_rack_when_the_other_answers_again` fails on the old code. `backups_go_back_to_another_rack_once_it_has_returned` has the views alone.

**Checks replaced.** The simulator demanded that a settled group has no newcomer, and does not change. Seed 800437 of `--ambush --plots --losses --steady` then failed, as a member
of the other rack was tried again a minute after it had been full. Just that is now allowed: a whole group in one rack, and a newcomer from another that has been full. The stand-in for an owner in `tests/views.rs` has learned whom such a newcomer replaces.

**Attacked.** A second reader joined one 12 MB host, as a new rack, to three that kept 40 MB each, for 75 s of puts and ticket calls. No call failed or took a second, the small host was tried once a minute,
and it still took a put of its own. The allowance for a late try is needed, since nobody is told when room comes free. But it would have passed an owner that tried without end,
so the simulator now also demands 55 s between a group's late tries of one member.
The fix had brought a fault of its own. An empty group fits even on a full host, so each that a put had opened in its own rack, for want of room elsewhere, moved there in the end. After twelve, the node
could open no more, and its puts had no backup with room. An empty group now stays once its owner has six that span racks: `not_every_empty_group_moves_to_another_rack` failed before.
