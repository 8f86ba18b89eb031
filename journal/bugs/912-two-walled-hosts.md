# Bug 912: two hosts behind one firewall vouch for each other

**How it showed.** Two hosts were added whose firewall stood between them and the rest. Both counted as backups. One restart left 10 of 60 values out of reach, or, if they could not dial out, two deaths 25 s apart lost 30.

**Found by.** A tester of the fix for [bug 741](741-a-host-that-cannot-be-dialled.md). It is what is left of that bug and of [747](747-a-host-that-cannot-pull.md).

**Cause.** One dial-back that works clears a host, which then asks only that member.

**Fix.** In part. With [the second fix of bug 741](741-a-host-that-cannot-be-dialled.md), values cross a wall both ways if connections open one way, so those copies are good.

**Second fix.** Behind a wall that stops full packets both ways, a repair stayed with a far host, and a second death lost values. A trial compared that host with two others, which were mostly far too, and acquitted it.
Preferring hosts that the repair has not tried would cost 2 s for each, so we did not build that.

Now a follower whose repair crawls, or a newcomer whose link stands still, is sent 10 kB on a new connection, which either end may dial and a third may forward (`transport/pace/walls.rs`).
If that does not arrive, every other member is sent the same. Those that get none are *walled off*, and count as slow to that owner until they do. The rules of [bug 914](914-a-trickle-keeps-a-lossy-backup.md) do the rest:
the repair moves to a host on the owner's side. No whole copy is discarded, nobody is shut off, and a wall that is open one way does not count.
Beside eight far hosts it moved 2 to 3 s after the death, or 6 s if the wall stopped new connections. Bugs [1470](1470-a-walls-smaller-side-is-shut-off.md) and [1471](1471-the-last-keeper-starts-no-repair.md) are relatives.

**Given up.** Such hosts are not shut off, their own logs don't warn of them, and whole copies that are there already still count. Those are not lost, but may be out of the other side's reach until the wall is gone.
We tried having each node ask every member in turn for a dial-back. Owners kept their groups on their own side, and a smaller, newer side was shut off.
That discarded good copies and lost a checkpoint with one rack (bug [1160](1160-a-wall-puts-both-copies-in-one-rack.md)), shut off a larger side for good ([1161](1161-a-larger-side-is-shut-off.md)), and stopped drains ([1162](1162-no-drain-onto-a-walled-side.md)). Either half of the rule can empty a rack, so both were undone.
`test_two_hosts_behind_one_firewall_do_not_vouch_for_each_other` is expected to fail.

One more idea is to discard nothing, and only not count a walled host towards a new put. That can't mend it, so it was not built. A put is confirmed only once its backup has the bytes, so both copies are real, and either outlives the other.
What is out of the other side's reach stays so wherever new puts go. And each side is walled to the other, so the rule must choose one. That side's puts then raise `NotSaved` (bug 1161), and behind a one-way wall between racks every new checkpoint has both copies in one (bug 1160).

**Third fix.** A long message, such as the inventory of a thousand values, jams a link across such a wall. An owner whose links to most members are jammed is like the smaller side of a partition, and started no repair beside a keeper that had died until somebody said so.
It now starts one as soon as that keeper has been expelled. `so_it_does_beside_a_keeper_that_has_been_expelled`, in `keeper/repair.rs`, shows it.

**Given up: lost data.** Until that expulsion, 30 s after the death, such an owner's own death **loses values**. We built a rule by which it added a keeper, and replaced none, once the silent one's lease had lapsed.
That mended the case. But it lost values after a short outage of a rack, held up ticket calls, and failed the model's checks ([bug 1610](1610-a-rack-comes-back-host-by-host.md)), so it was undone. `test_so_does_one_whose_backup_is_not_known_to_be_dead` is expected to fail.

**Fourth fix.** That rule is back, with the log's silences as its evidence, and an answer to each of its faults. Only a newcomer that was named while the owner was isolated joins without replacing, so a repair that was under way ends as before (1611).
The rule about racks applies only to a surplus keeper, so ordinary repairs are unchanged (1621). `a_larger_rack_that_comes_back_host_by_host_never_lacks_a_copy` replays bug 1610, which no test had, and fails without that rule.
`an_owner_that_hears_few_hosts_adds_a_keeper_beside_one_that_the_beats_miss` shows the fix. The test with real nodes passes too, as `test_an_owner_with_jammed_links_repairs_beside_a_silent_backup`.

**Cost.** One more kind of request, in wire version 33. Each report of a crawl costs two handshakes and 10 kB. A survey costs a handshake with every member, at most once in 5 s, and each that is walled off is tried again every few seconds.
A host that is paused, or too busy to answer a survey in 1 s, counts as slow until it does, so a repair may leave it.

**Test.** In `tests/networks/test_shut_off_hosts.py`, `test_old_hosts_are_drained_onto_two_that_they_cannot_dial` shows the first fix.
`test_no_repair_goes_to_a_larger_side_that_gets_no_full_packets` and the three cases of `test_two_hosts_can_die_10_s_apart_beside_a_wall` fail without the second.

**Attacked.** A tester reran both forms of the first script, which passed, and saw the two new tests fail on the code before. Nobody was shut off in 10 runs of 45 s with saturated, lossy and flapping links, detours and pauses, and a host with detours to 9 of 12 or 21 of 24 hosts no longer shut itself off (bug 1001). But behind a one-way firewall, which values can now cross, the fix moved both copies into one rack, whose death lost a checkpoint that survived before (bug 1160, 3 of 3 runs). It also shut off the larger side for good, after a restart or as that grew (bug 1161, 3 of 3), and hung a drain onto two such hosts (bug 1162, 2 of 2).

**Attacked again.** A tester of the second fix saw its four tests pass 3 runs of 3, and fail on the code before. Nothing was lost and no sound host was shut off among 20 hosts on five cores with pauses, a closed port, a death and a drain (2 runs), and a repair still crossed a one-way firewall between racks within 10 s (4 runs). But padding waited behind the node's own fetches, so a busy node took sound hosts for walled off: its repair stayed behind the wall, and a second death lost every value (bug 1561, 3 of 3 runs). Sixty hosts were not tried.

**Attacked again.** A tester of the third fix found bugs 1610 and 1611, and the part that caused them was undone; their scripts then passed twice each. A tester of what stays paused three of six hosts, and then killed or paused the backup and expelled it. In nine runs a ticket call returned in 0.1 s, and none of the values was lost, though in six the owner was killed 5 s later. Drains, full hosts, racks and cuts long enough for an expulsion were not tried on what stays.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
