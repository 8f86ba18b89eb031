# Bug 3991: a silent deputy delays `PeerGone` by `expel_after`

**Found by.** A model that tested [deputies](../superseded/deputies.md). It is what remains of bugs 3951 and 3954.

**How it shows.** A worker dies with its host while the receiver's deputy is silent. A `recv` that names it raises `PeerGone` up to `expel_after` after the expulsion. Before there were deputies it did so at once.

**Cause.** Only the deputy knows whether it has messages to forward.

**Given up**, by argument. To the receiver, a sender that sent nothing and died looks the same as one that was cut off from it, deposited a message, and died. So a shorter wait loses that message whenever the deputy is merely slow. Undoing deputies would bring back bug 3104, a loss. Neither was built.

**Narrowed,** by [safe mail](../decisions/safe-mail.md#who-the-deputy-is). The view names the deputies that have deposits, so the receiver can tell the two senders apart. It waits only for a host that has mail of the sender's host for its own, and there the argument holds.

**Test.** In `tests/messages/test_delivery_under_faults.py`, `test_a_paused_bystander_does_not_hide_a_senders_death` passes, and `test_a_paused_deputy_does_not_hide_a_senders_death` is expected to fail.
