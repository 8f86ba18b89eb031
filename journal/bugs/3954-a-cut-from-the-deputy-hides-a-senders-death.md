# Bug 3954: a cut from the deputy hides a sender's death for as long as it lasts

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** Two of three hosts can't reach each other, and the third dies. A `recv` that names a worker of the dead host still waits after 45 s, with an `expel_after` of 8 s. Before there were deputies it raised at once.

**Promise broken.** `recv` raises `PeerGone` once the sender has gone and none of its messages matches.

**Cause.** The wait for `Relay::Forwarded` has no limit. No host is left for a detour, and the deputy still renews, so it is not expelled.

**Fix.** A host waits for its deputy for `expel_after`, not counting its own pauses, and drops what is forwarded later. Those messages are lost as if the deputy had been expelled ([bug 3895](3895-a-message-that-has-not-left-its-host.md)).

**Test.** `test_a_cut_from_a_bystander_does_not_hide_a_senders_death`, in `tests/messages/test_delivery_under_faults.py`.
