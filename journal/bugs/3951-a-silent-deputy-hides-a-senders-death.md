# Bug 3951: a silent deputy hides a sender's death

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** A sender's host is expelled while an unrelated host is paused. A `recv` that names the sender raises `PeerGone` after 32 s, where it took 2 ms before there were deputies. That is so even if the sender had flushed and closed before either fault.

**Promise broken.** `recv` raises `PeerGone` once the sender has gone and none of its messages matches. The fine print admits the wait.

**Cause.** `Mail::tell_followers` waits for the deputy's answer, even about a worker that was already known to have gone.

**Fix.** A node's word that a worker has gone comes behind that worker's messages, so no deputy is awaited for it. The exception is a worker whose messages still waited for their puts. A worker that goes only with its host is [bug 3991](3991-a-silent-deputy-delays-peer-gone.md).

**Test.** `test_a_sender_that_had_closed_is_gone_without_a_third_hosts_word`, in `tests/messages/test_delivery_under_faults.py`.
