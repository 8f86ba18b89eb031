# Bug 1642: a repair stayed with a lossy host when the sound hosts were slow only towards its owner

**How it showed.** As [bug 1562](1562-a-busy-owner-acquits-a-lossy-host.md), with the sound hosts' ways to the owner capped at 30 Mbit/s. The way that a repair takes, from the owner, was free. When the owner died 10 s after the first keeper, all 600 values were lost, in two runs of three.

**Found by.** A tester of the fix of bug 1562, whose test failed now and then because of it.

**Cause.** The owner's fetches were late, so it tried the sound hosts as sources, and found them slow beside the lossy host, which sends well. That verdict had no direction. So once the lossy host was found slow too, the repair saw no better place to go.

**Fix.** A host that loses a trial as a source is tried as a receiver too. If it keeps up there, it is a `SlowSource`: fetches go round it as before, but it does not count as slow for this node's copies.

**Cost.** One or two more rounds of 1 MB each time that a slow source is examined, and its verdict comes that much later. A host that only sends slowly keeps the copies that it has, and a put or repair that is under way stays with it.

**Test.** The case `loss_beside_slow_senders` of `test_a_repair_moves_on_though_its_owner_has_a_queue_of_fetches` in `tests/networks/test_shut_off_hosts.py`. Without the fix it fails only now and then: in 6 runs of 16 beside load, and in 1 of 4 later.

**Attacked.** A tester ran the script that first showed it three times at once on four cores, and once each with a wall and with a cap of 100 Mbit/s. None of the 600 values was lost in any run, and the test's three cases passed once. A host that is slow in both directions, or that changes from one to the other, was not tried, and the fix was not reverted.
