# 5331: a deputy is drained or stopped with the last copy of a dead host's mail

**Found by** a model that [tried to break](../runs/safe-mail-checked.md) the rule for [safe mail](../decisions/safe-mail.md).

**How it showed.** A worker sent 100 messages to a paused host and closed, and its host was killed. In the 30 s before the expulsion the deputy was drained, or sent SIGTERM. Both reported success at once, and 4 and 87 of the messages arrived.

**Cause.** A leaving node waited only for what it had itself sent or forwarded. Deposits that it had yet to forward counted for nothing.

**Fix.** A node that does not stay counts its deposits as undelivered mail. A live sender moves them to another deputy, and of two that have the same mail it now keeps the one that stays. With no other third host, the wait lasts until the receiver answers or is expelled, as for the node's own mail.

**Test.** `test_a_deputy_leaves_only_once_it_has_forwarded_a_dead_hosts_mail` and the next, in `tests/messages/test_delivery_under_faults.py`.
