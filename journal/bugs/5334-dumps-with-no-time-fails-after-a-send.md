# 5334: `dumps` with no time fails after a send

**Found by** a model that [tried to break](../runs/safe-mail-checked.md) the rule for [safe mail](../decisions/safe-mail.md).

**How it showed.** In a healthy cluster, `dumps(1, timeout=0)` just after a send raised `Timeout` 20 times of 20. On the release it never did.

**Cause.** A ticket with no handles had never needed the node. It now waits for a round trip to the receivers' hosts.

**Fix.** That wait gets the 100 ms of grace that a long send has.

**Test.** `test_a_ticket_with_no_handles_may_be_given_no_time_after_a_send` in `tests/messages/test_delivery_under_faults.py`.
