# Bug 4062: the repairs after a sender's death evict its deputy's body

**Found by.** A model that tested [deputies](../superseded/deputies.md) with spilling.

**How it shows.** A message of 100 kB waits for a paused host, and the deputy has its body. The sender's host dies, with more values than the deputy has memory for. They are repaired onto the deputy, which has a disk.
Once the sender is expelled, the receiver gets `PeerGone`. With fewer values it gets the message. Before there were deputies it was lost too.

**Promise broken.** The fine print asks only that the third host answers and has unused room for the body, and it had. This is not among the triggers of [bug 3895](3895-a-message-that-has-not-left-its-host.md).

**Cause.** A body is a spare until it is forwarded, and `free`, in `admission/eviction.rs`, evicts spares before it spills anything. Repairs begin 2 s after the death, and the expulsion comes up to 30 s later. By then nobody has the body to pull again.

**Given up,** after an attempt that was undone. In 45515ee4 a deputy probed the sender of a body, and held the copy while that was late in answering. The test passed.
But the held body kept out puts ([bug 4151](4151-a-paused-senders-body-keeps-puts-out.md)) and the repairs of confirmed values, which a second death then lost ([bug 4152](4152-a-dead-senders-body-keeps-repairs-out.md)).
That is worse than losing a message that was never flushed. Never to evict a body would do the same with no fault at all.

To hold it only on a deputy that can spill was not tried.

**Fixed,** by [safe mail](../decisions/safe-mail.md#long-bodies). No deputy keeps a body. One for a silent host is put like any value, so it is spilled and repaired, and never evicted.

**Test.** `test_one_for_a_paused_host_outlasts_the_repairs_after_its_senders_death`, in `tests/messages/test_delivery_under_faults.py`.
