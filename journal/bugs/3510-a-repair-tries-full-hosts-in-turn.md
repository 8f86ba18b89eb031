# Bug 3510: a repair tries full hosts one at a time

**Found by** a model that tested the core under faults.

**How it showed.** Of 30 hosts, 27 were too full for a value of 4 MiB. One that had joined early was empty, so `irreplaceable` was empty too. The value's backup died, and its owner 10 s later. The value was lost. With 4 full hosts it survives, as it does if the empty one joined last.

**Cause.** An owner knows nothing of the others' room, as in bug 3506. It names one newcomer at a time, those with the fewest groups first, and each takes 0.5 s to say that it is full.

**Fix.** After a refusal, the owner asks every host that it has not tried for its room, and tries first those that have enough (`keeper/rooms.rs`).

**Cost.** Two messages, `AskRoom` and `Room`, with each such host, at most every 2 s. Racks still come first, so full hosts of other racks are tried before a roomy one of the owner's.

**Test.** `test_a_repair_finds_the_one_host_with_room_within_10_s` in `tests/keeping/test_repairs.py`.
