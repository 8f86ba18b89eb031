# Bug 4062: the repairs after a sender's death evict its deputy's body

**Found by.** A model that tested [deputies](../deputies.md) with spilling.

**How it shows.** A message of 100 kB waits for a paused host, and the deputy has its body. The sender's host dies, with more values than the deputy has memory for. They are repaired onto the deputy, which has a disk.
Once the sender is expelled, the receiver gets `PeerGone`. With fewer values it gets the message. Before there were deputies it was lost too.

**Promise broken.** The fine print asks only that the third host answers and has unused room for the body, and it had. This is not among the triggers of [bug 3895](3895-a-message-that-has-not-left-its-host.md).

**Cause.** A body is a spare until it is forwarded, and `free`, in `admission/eviction.rs`, evicts spares before it spills anything. Repairs begin 2 s after the death, and the expulsion comes up to 30 s later. By then nobody has the body to pull again.

**Fix.** A deputy that expects a body probes its sender at every look. It holds what it has while the sender is late, which takes up to 0.75 s, and lets go at the next answer.
Its own doubt would come too late, since others' start the repairs. Never to evict a body would let one full receiver keep a bystander's puts out with no fault at all.

**Cost.** Four probes a second for each such sender. While both that sender and the receiver are held up, the deputy's puts can't have the body's room.

**What is left.** A deputy that is busy and full evicts the body while the sender lives, or in that 0.75 s. That is [bug 3895's](3895-a-message-that-has-not-left-its-host.md) deputy with no room.

**Test.** The first in `tests/faults/test_deputies_that_spill.py`. The second shows that the room comes back.
