# Bug 1562: a repair stayed with a lossy host while its owner's workers were fetching

**How it showed.** As [bug 1561](1561-a-busy-owner-sees-no-wall.md), with one newcomer that lost 28% of its large packets, and no wall.

**Found by.** A tester of the second fix of [bug 912](912-two-walled-hosts.md). It is what was left of [bug 914](914-a-trickle-keeps-a-lossy-backup.md).

**Cause.** A trial asks sound peers to time some bytes from this node. That request waited for a turn behind the node's own fetches, so they seemed no better than the suspect.

**Fix.** That request takes no turn either, since it brings this node no bytes.

**Cost.** A trial may open one more connection to a peer.

**Test.** The case `loss` of `test_a_repair_moves_on_though_its_owner_has_a_queue_of_fetches` in `tests/networks/test_shut_off_hosts.py`.

**Attacked.** A tester reran the first case eight times beside load; it lost values once, with eight clusters on five cores. With the sound hosts' ways to the owner at 30 Mbit/s, the owner finds them slow too, and the repair stays with the lossy host: five runs of six lost everything (bug 1642, which is what is left of this one). The new test first had that set-up, and failed 6 times of 16 (bug 1641). With every host throttled alike it passed 18 times of 18, and failed three times of three on the code before the fix.
