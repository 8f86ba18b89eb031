# 3321: a slow sync loses the checkpoint

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** If a file's sync takes over 90 s, every try at a job's last save is given up as hung, and its nodes are stopped unsaved; cf8c3f30 waited and saved. A fix caused it (0159c783).

**Cause.** `GIVE_UP_AFTER` in `crates/client/src/saves/mod.rs` counts steps, and a sync is one step however much it writes, as when gigabytes in the page cache go to a busy network disk. Each new try removes what the last one wrote, and has no longer than it had.

**Fix.** No sync has more than 64 MiB to wait for, and one counts as progress for up to 30 minutes. A share that is moved has twice as long on its next host, or a slow disk would pass it from host to host. The cost is that a disk which hangs within the launcher's own sync holds up the next try for those 30 minutes.

**Test.** `test_a_last_save_outlasts_a_slow_sync` in `tests/saves/test_disks.py`.
