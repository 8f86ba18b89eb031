# Bug 741: a host that couldn't be dialled counted as a backup

**How it showed.** A host was added with its port closed, or with a wrong `--advertise`. It dialled the others, so its links worked and puts were confirmed on it. But nobody could pull from it.
One sound host then restarted, and 10 of 30 saved values raised `Timeout`, and `ValueLost` once the address had been corrected. Drains onto two such hosts said "drained", with the same result.

**Found by.** A tester of operations.

**Cause.** Fitness was judged only by acknowledgements on links. A link is one connection that either end may have opened, and a pull needs a new one to the keeper.

**Fix.** Every 4 s each node asks one member to dial it back, in `daemon/dial_backs.rs`. That takes a new connection and full packets each way. If it fails the node asks the next member, one a second.
After three failures with members that answered on their links meanwhile, it is *shut off*. It warns in its log and tells every member. It is then unfit, like one that is unheard: no put is saved on it, no repair
chooses it but as [a last resort](913-no-repair-onto-the-only-host.md), it is replaced before a keeper that is being drained, and `status` does not count its copies. One success ends that. Nobody is expelled for it, and it loses its place only to a replacement that has everything.
A node pulls no repair before its first verdict, so a drain that was waiting for a new host can't end on it meanwhile.

A first version counted any try that had not succeeded within a second. When sixty nodes restarted on two cores, dozens were shut off for a moment, and the cluster did not come to rest.
So a try now *fails* only in ways that a busy processor does not cause: no connection opens, something else answers, or full packets stall after a prompt handshake. Others are *unclear*, and it takes twelve of those.
In two such restarts since, with over 1,000 stalled links each, nobody was shut off.

**Cost.** Two handshakes and 20 kB for each node every 4 s, and one more message and kind of connection, in wire version 32. A new node's repairs start after one dial-back, and up to 2 s later for each silent member that it asks first.
Puts raise `NotSaved` if the only possible backup is shut off, and so do those of a shut-off host once its groups have moved. A sound host whose only peers are shut off can't tell whose fault it is, and takes itself for shut off too.
A false alarm costs copying.

**Test.** `tests/networks/test_shut_off_hosts.py`: the tests of a closed port, a drain and a put fail without the fix. In `crates/protocol/tests/unreadable.rs`, `a_backup_that_is_shut_off_is_replaced_before_an_owner_that_is_drained` and `a_node_that_joins_is_told_who_is_shut_off`.

**Second fix.** The verdict takes 3 to 9 s, and the copying follows. If the other keeper died or finished a drain before then, the values were only on a host that couldn't serve them, and were lost if it was restarted to correct `--advertise`.
Now a puller whose dial fails asks the keeper, on their link, to dial it, and pulls on the connection that the keeper dials (`transport/reversal.rs`). So fetches, puts and repairs work wherever a connection opens one way or the other.
Where none does, or no full packet passes, the two are cut apart, and pulls wait as they do for any cut.

**Its cost.** One more message and kind of connection, in wire version 33. Behind a firewall that drops, the first short and the first long pull from each host wait 3 s. A peer whose dials fail for another reason is asked in vain, once a second for each of the two.

**Its test.** `test_a_value_outlives_its_owner_just_after_its_backups_port_is_closed` and `test_values_leave_their_last_keeper_though_it_cannot_be_dialled` fail without it.

**Attacked.** A tester reran the closed port and the wrong `--advertise`, and both passed; the four new tests of faults fail on the code before the fix. Nobody was shut off, and no call failed, in 13 runs of 45 s with saturated or lossy links, one-way cuts, detours, flapping links and pauses (three of them with one or three copies), and a restore beside a shut-off host worked. But the fix lost values that survived before: a name server that took 1.5 s, or was away, shut all four hosts off and stopped every put and repair (bug 910, 4 of 4 runs), and no repair went to a shut-off host that could pull though it was the only one left (bug 913, 2 of 2). Two hosts behind one firewall vouched for each other (bug 912), and the sound host of two stayed shut off, which hung a drain (bug 911).

**Attacked again.** A tester of the second fix reran the first script, which passed, and saw the three new cases pass, and fail on the code before. With a closed port, a host that was the only keeper was drained onto hosts that were added later. In 10 runs of 45 s with saturated, lossy and flapping links, one-way cuts, detours and pauses, nobody was shut off and no answer was wrong; one put of about 6,700 ran out of its 20 s on a saturated link of 20 Mbit/s. A kill or a pause in the midst of a reversal was only read.
