# Bug 3953: a forwarded body takes a bystander's room for as long as its receiver is full

**Found by.** A model that tested [deputies](../superseded/deputies.md).

**How it shows.** A message of 40 MiB waits for a full host, and its sender's host dies. A put of 30 MiB on the deputy, whose workers hold nothing, raises `StoreFull`. Its `drain` waits too. Before there were deputies both worked, but the message was lost.

**Promise broken.** The protocol says that a deputy's copy takes only room that nothing else wants.

**Cause.** `forward` holds the body until the receiver has pulled it, with no limit.

**Given up**, by argument; nothing was built. Once its sender's host is expelled, the deputy has the only bytes of a message that `send` accepted, as a backup may have of a value.
To evict them loses that message, all that is behind it, and the values that only those hold. To push them on the receiver, or keep them beyond the store, breaks a host's limit on memory by any amount.
A disk could take them where there is one, but a long body is never spilled, and nothing could mend one that went bad there. So a put gets a clear error, and the protocol now says so.

[A second deputy](../superseded/deputies.md#a-second-deputy) may have such a body too.

**Fixed,** by [safe mail](../decisions/safe-mail.md#long-bodies). The argument assumed that `send` had accepted the message. It now waits until the full host has the body, so no bystander ever has it.

**Test.** `test_one_that_waits_for_a_full_host_keeps_no_put_out_of_a_third`, in `tests/messages/test_delivery_under_faults.py`. It replaces a test whose `send` had to return.
