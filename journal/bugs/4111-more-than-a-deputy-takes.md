# Bug 4111: short messages beyond a deputy's share are lost with their sender's host

**Found by.** The model that gave [bug 3895](3895-a-message-that-has-not-left-its-host.md) a second deputy. It was part of that bug.

**How it shows.** A worker sends 800 messages of 30 KB to a paused host, and its own host dies 3 s later. 555 arrive, and then `PeerGone`.

**Cause.** A link to a silent peer takes up to 132 MiB before it throttles. It keeps only 16 MiB for [a deputy](../superseded/deputies.md), which takes less among more than 16 hosts.

**Two attempts,** each run once on four hosts. A worker sends to a paused host until it has done or `send` blocks, and its host dies 4 s later.

| | of 4,000 of 30 KB: sent, arrived | of 600,000 of 10 bytes: sent, arrived | the deputy's peak MiB in each |
| --- | --- | --- | --- |
| as it is | 4,000, 556 | 600,000, 115,817 | 81, 77 |
| keep and deposit everything | 4,000, 1,410 | 600,000, 439,078 | 162, 242 |
| throttle at 12 MiB | 422, 422 | 86,899, 86,899 | 57, 66 |

The first failed. Deposits go at 2 MiB for each look, so as to throttle no worker, and most had yet to leave. Nothing would bound a deputy's memory either.

**Open.** The second lost nothing, but was not kept. It takes away the room that links to silent hosts were given, without which [every worker of four machines stood still for 37 s](../runs/separate-machines.md) when one died.
Among 60 hosts it would have to throttle at about 4 MiB. It would thus trade a loss of unflushed mail in two faults for a stall in one, and there was no time to measure that under load.

**Fixed,** by [safe mail](../decisions/safe-mail.md). The second attempt counted all bytes. Now only those that no deputy has count, so a sender goes on for as long as a deputy has room, and then waits.

**Test.** `test_more_than_a_deputy_takes_outlives_its_senders_host`, in `tests/messages/test_delivery_under_faults.py`.
