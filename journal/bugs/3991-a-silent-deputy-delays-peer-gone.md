# Bug 3991: a silent deputy delays `PeerGone` by `expel_after`

**Found by.** A model that tested [deputies](../deputies.md). It is what remains of bugs 3951 and 3954.

**How it shows.** A worker dies with its host while the receiver's deputy is silent. A `recv` that names it raises `PeerGone` up to `expel_after` after the expulsion. Before there were deputies it did so at once.

**Cause.** Only the deputy knows whether it has messages to forward.

**Given up**, by argument. To the receiver, a sender that sent nothing and died looks the same as one that was cut off from it, deposited a message, and died. So a shorter wait loses that message whenever the deputy is merely slow. Undoing deputies would bring back bug 3104, a loss. Neither was built.

**Test.** The first in `tests/faults/test_silent_deputies.py` is expected to fail.
