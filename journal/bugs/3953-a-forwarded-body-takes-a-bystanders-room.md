# Bug 3953: a forwarded body takes a bystander's room for as long as its receiver is full

**Found by.** A model that tested [deputies](../deputies.md).

**How it shows.** A message of 40 MiB waits for a full host, and its sender's host dies. A put of 30 MiB on the deputy, whose workers hold nothing, raises `StoreFull`. Its `drain` waits too. Before there were deputies both worked, but the message was lost.

**Promise broken.** The protocol says that a deputy's copy takes only room that nothing else wants.

**Cause.** `forward` holds the body until the receiver has pulled it, with no limit.

**Open.**

**Test.** The second in `tests/faults/test_deputies_that_were_full.py` is expected to fail.
