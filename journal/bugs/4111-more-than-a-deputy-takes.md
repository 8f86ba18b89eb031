# Bug 4111: short messages beyond a deputy's share are lost with their sender's host

**Found by.** The model that gave [bug 3895](3895-a-message-that-has-not-left-its-host.md) a second deputy. It was part of that bug.

**How it shows.** A worker sends 800 messages of 30 KB to a paused host, and its own host dies 3 s later. 555 arrive, and then `PeerGone`.

**Cause.** A link to a silent peer takes up to 132 MiB before it throttles. It keeps only 16 MiB for [a deputy](../deputies.md), which takes less among more than 16 hosts.

**Open.** No fix was built.

**Test.** `test_more_than_a_deputy_takes_outlives_its_senders_host`, in `tests/faults/test_unflushed_messages.py`, is expected to fail.
