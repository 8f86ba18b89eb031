# Bug 4151: a paused sender's body keeps other hosts' puts out

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** A message of 100 MiB waits for a full host, in stores of 128 MiB, and its sender's host is paused. Puts of 40 MiB on the deputy, whose workers hold nothing, raise `StoreFull` for as long as the pause lasts.
Among four hosts so do those on the remaining one, whose backups have nowhere else to go. It is the same if the sender and the receiver both die, when nobody can want the body. Before the fix of [bug 4062](4062-repairs-evict-a-deputys-body.md) all these puts worked.

**Promise broken.** One paused host should cost others only time. [Bug 3953](3953-a-forwarded-body-takes-a-bystanders-room.md) needs a death.

**Cause.** `guard_bodies`, in `node/relay.rs`, holds the body from 0.75 s of its sender's silence until an answer or an expulsion.

**Fixed,** by undoing that fix.

**Test.** `test_one_that_waits_for_a_full_host_keeps_no_put_out_of_a_third`, in `tests/messages/test_delivery_under_faults.py`.
