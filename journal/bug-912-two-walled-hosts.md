# Bug 912: two hosts behind one firewall vouch for each other

**How it showed.** Two hosts were added whose firewall stood between them and the rest. Both counted as backups. One restart left 10 of 60 values out of reach, or, if they could not dial out, two deaths 25 s apart lost 30.

**Found by.** A tester of the fix for [bug 741](bug-741-a-host-that-cannot-be-dialled.md). It is what is left of that bug and of [747](bug-747-a-host-that-cannot-pull.md).

**Cause.** One dial-back that works clears a host, which then asks only that member.

**Fix.** In part. With [the second fix of bug 741](bug-741-a-host-that-cannot-be-dialled.md), values cross a wall both ways if connections open one way, so those copies are good.

**Given up.** Such hosts are not shut off, and no log warns of them. Behind a wall that stops full packets both ways, copies that are there already still count, and repairs can go there. With four such hosts beside three, a repair sometimes ended in 11 to 16 s. With ten it had not ended after 50 s in 6 runs of 6, in spite of the rule of [bug 914](bug-914-a-trickle-keeps-a-lossy-backup.md). A second death then **loses values**.
We tried having each node ask every member in turn for a dial-back. Owners kept their groups on their own side, and a smaller, newer side was shut off.
That discarded good copies and lost a checkpoint with one rack (bug [1160](bug-1160-a-wall-puts-both-copies-in-one-rack.md)), shut off a larger side for good ([1161](bug-1161-a-larger-side-is-shut-off.md)), and stopped drains ([1162](bug-1162-no-drain-onto-a-walled-side.md)). Either half of the rule can empty a rack, so both were undone.
That rule did mend the stalled repair. We judged its harm the worse, since it needs only a common firewall, and takes away good copies where the old bug fails to make new ones.
Counting a member as walled off only if full packets pass in neither direction of dialling is untried, and so is preferring hosts that this repair has not tried. `test_two_hosts_behind_one_firewall_do_not_vouch_for_each_other` and `test_no_repair_goes_to_a_larger_side_that_gets_no_full_packets` are expected to fail.

**Cost.** None.

**Test.** `test_old_hosts_are_drained_onto_two_that_they_cannot_dial` in `tests/test_shut_off_hosts.py` shows the part that is fixed.

**Attacked.** A tester reran both forms of the first script, which passed, and saw the two new tests fail on the code before. Nobody was shut off in 10 runs of 45 s with saturated, lossy and flapping links, detours and pauses, and a host with detours to 9 of 12 or 21 of 24 hosts no longer shut itself off (bug 1001). But behind a one-way firewall, which values can now cross, the fix moved both copies into one rack, whose death lost a checkpoint that survived before (bug 1160, 3 of 3 runs). It also shut off the larger side for good, after a restart or as that grew (bug 1161, 3 of 3), and hung a drain onto two such hosts (bug 1162, 2 of 2).
