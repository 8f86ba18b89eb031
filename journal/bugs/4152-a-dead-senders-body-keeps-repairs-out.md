# Bug 4152: a dead sender's body keeps repairs out

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** Two of four hosts keep twelve published values of 4 MiB. One of them sends 50 MiB to a full host, and dies. The deputy, with 64 MiB and no disk, takes the repairs of only three values.
The other keeper dies 10 s later, and nine values can't be fetched. Before the fix of [bug 4062](4062-repairs-evict-a-deputys-body.md) all twelve were repaired and read, and the message was lost.

**Promise broken.** Values are copied again within seconds of a death, where there is room. Here confirmed values are given up for a message that was never flushed.

**Cause.** `guard_bodies`, in `node/relay.rs`, holds the body against everything, and a repair waits for room. After the expulsion [bug 3953](3953-a-forwarded-body-takes-a-bystanders-room.md) goes on holding it.

**Fixed,** by undoing that fix.

**Test.** `test_one_that_waits_for_a_full_host_keeps_no_repair_out`, in `tests/messages/test_delivery_under_faults.py`.
