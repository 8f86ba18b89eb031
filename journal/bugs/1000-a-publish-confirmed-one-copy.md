# Bug 1000: `publish` and `dumps` confirmed what had one copy

**How it showed.** A field's backup was restarted, and the field was then published. `publish` returned in 10 ms, and freed the old checkpoint. The owner alone died, and the name raised `ValueLost`. So did an open ticket.

**Found by.** A tester of the core.

**Cause.** An answer waited for whoever the view named. Once a dead backup is struck, that is at most a newcomer, which confirms a ticket before it has any bytes. Only a put counted the keepers. Nor did anything ask whether a backup lacked the value.

**Fix.** An owner answers the save of a published or open ticket only when `--copies` keepers can read each of its values, or that is lost. With fewer hosts than that it needs them all, and at least two.
The ticket is stored meanwhile, and is withdrawn if its call gives up. Loads, lookups and cancels wait no more than they did.

**Cost.** After a death, or when a copy is known to be damaged, `publish` and the making of an open ticket wait for the repair of their values, as they do beside a silent keeper. With no room for that, `publish` raises `Unavailable` after 45 s, and the old object stays.

**Given up.** An open ticket is still confirmed with the keepers that are left, once every other host has been found too full for the repair. We made it wait there too, and the simulator failed 4 of 400 seeds with `--aimed --tight`, such as 100026: the call never ended.
The documents promise that ticket calls in a full cluster go on once the keeper is known to be dead, and handing values on may be the only way to make room. Unlike a publish, the ticket ends nothing, and it is lost only together with its value.

**Test.** `test_a_field_with_one_copy_left_does_not_replace_a_checkpoint` in `tests/names/test_published.py` fails without the fix. So do `a_name_or_an_open_ticket_waits_for_the_repair_after_a_death` and the five after it, in `crates/protocol/tests/unreadable.rs`.
`an_open_ticket_has_a_backup_though_every_other_host_is_full` is expected to fail.
The script that first showed it passes, but for its case with no room. There `publish` now times out, yet the old checkpoint's body is on the very two hosts that die. With that body on the third, the old checkpoint is read.

**Attacked.** A tester reran the first script: `publish` and the ticket each waited about 0.45 s and outlived the owner, and the case with no room still ends in `ValueLost`, as this page says. The new Python test fails on the old code; the Rust tests and the simulator's seeds were only read, and no existing test was changed. Eight runs, with a lone host, three copies, full hosts, rival publishers, `unpublish` and `cancel` during a waiting publish, gave no wrong answer. The fix brought one new wait (bug 1260): in a full cluster, a paused host that keeps nothing of the value stops open tickets until it is expelled (3 of 3), and with 14 full hosts the first ticket took 7 s and over a quarter of the rest about 0.4 s.

**Closed.** An open ticket whose value has one copy, with every other host found full, now raises `StoreFull` and is withdrawn. Waiting had failed because the call never ended, and a refusal ends it.
The test is `an_open_ticket_with_one_copy_is_refused_when_every_other_host_is_full`. With `--copies 3` and two keepers left, the ticket is still made.
