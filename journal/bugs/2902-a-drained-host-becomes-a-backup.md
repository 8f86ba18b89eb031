# Bug 2902: a drained host becomes a backup

**Cause.** An owner took "I have heard of no drain" for "there was none". [The reading that found it](../runs/reading-groups-and-sums.md#bug-2902-a-drained-host-becomes-a-backup) has the scene.

**Fix.** The host that knows decides. A node remembers that its drain has finished, and then confirms no put in a group that was opened without the log, before or after its record.
The log itself refuses to open any other with it. The put goes round it as round a silent backup, so no message is new.

**Cost.** An owner that reaches only the drained host waits, as if it reached nobody.

**Test.** `an_owner_that_missed_a_drain_saves_nothing_on_the_drained_host`, in `crates/protocol/tests/hosts/silent_backups.rs`.
