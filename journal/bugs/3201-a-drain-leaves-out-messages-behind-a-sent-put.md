# Bug 3201: a drain leaves out the messages that wait behind a sent put

**How it showed.** A host's store was full of fetched arrays. A worker there sent the future of a short `put_async`, then the only handle of a saved value, and closed. `moorings drain` exited with 0 in 0.1 s. After the node's restart the receiver got `PeerGone`, and the saved value was freed. A drain promises that all that its host had sent has arrived.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** The put waits at the node for room, so it is in no group that the drain would wait for. Both messages wait in `Pledges::queues`, and `Host::sent_mail` counts only the parcels that are on a link.

**Fix.** A drain first waits until no message is behind a put. A stop waited for no mail at all. It now waits for the same, but not for a host that has stopped answering, which would hold up every stop beside a dead host.

**Test.** `test_a_drain_delivers_a_message_behind_a_put_that_waits_for_room`, in `tests/leaving/test_drains.py`, for a drain and for a stop.
