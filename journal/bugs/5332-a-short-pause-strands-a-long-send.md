# 5332: a short pause strands a long send in a put that has no room

**Found by** a model that [tried to break](../runs/safe-mail-checked.md) the rule for [safe mail](../decisions/safe-mail.md).

**How it showed.** A worker on a full host sent 1 MB to a host that was paused for 2 s. The release delivered it in 2 s. Now `send` still waited after 17 s, though the receiver was long back.

**Cause.** Once the receiver's host had been silent, the body became a put for good. A put gets no loan from a full store, and needs a backup.

**Fix.** The put gets 2 s and as long as the send has lasted, and then the receiver's host is tried again. That doubles, so a put that is only slow still ends. No failure of the put for want of room or hosts reaches the caller before its own timeout.

**Test.** `test_one_that_cannot_be_put_is_sent_once_its_paused_host_is_back` in `tests/messages/test_delivery_under_faults.py`.
