# Bug 912: two hosts behind one firewall vouch for each other

**How it showed.** Two hosts were added whose firewall stood between them and the rest. Both counted as backups. One restart left 10 of 60 values out of reach, or, if they could not dial out, two deaths 25 s apart lost 30.

**Found by.** A tester of the fix for [bug 741](bug-741-a-host-that-cannot-be-dialled.md). It is what is left of that bug and of [747](bug-747-a-host-that-cannot-pull.md).

**Cause.** One dial-back that works clears a host, which then asks only that member.

**Fix.** Each node also asks every member in turn to dial it back, in `daemon/wall.rs`. One that fails twice running, and answers on its link meanwhile, is *across* a wall. Two things follow.

- An owner takes the members that are across for unfit, if its own side has `--copies` hosts that are fit. That needs nobody to be at fault, so it holds whichever side is larger.
- A host is shut off if half of the members are across, and the oldest too. Those that are shut off themselves are not counted. So the larger side is never shut off, nor is every side.

One success with a member that was across ends both. A dial-back now takes a detour either way, and looks for one when it fails, so a cut with a way round is no wall.
Until the wall is found, [the second fix of bug 741](bug-741-a-host-that-cannot-be-dialled.md) lets values cross it, if connections open one way.

**Cost.** A dial-back every 3 s, where it was 4. A node takes 3 s for each member on its side and up to 5 s for each across, so at 60 hosts it finds a whole wall only after minutes.
If no value can cross, repairs meanwhile rely on the rule of [bug 914](bug-914-a-trickle-keeps-a-lossy-backup.md). Groups that spanned the wall are copied to one side, even if that is one rack. The workers of a side that is shut off can't put.

**Test.** `test_two_hosts_behind_one_firewall_do_not_vouch_for_each_other` in `tests/test_shut_off_hosts.py` fails without the fix, and so does `a_backup_across_a_wall_is_replaced_only_if_this_side_has_enough_hosts` in `crates/protocol/tests/unreadable.rs`.
`test_no_repair_goes_to_a_larger_side_that_gets_no_full_packets` fails only if the fix of bug 914 is left out too, which ends that repair more slowly.
`test_the_two_oldest_hosts_of_four_do_not_wall_in_the_others` and `test_a_cut_with_a_way_round_shuts_nobody_off` guard against false alarms.
