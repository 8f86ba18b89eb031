# Bug 2902: a drained host becomes a backup

**Still open.** [The reading that found it](../reading-groups-and-sums.md#bug-2902-a-drained-host-becomes-a-backup) has the cause.

**Test.** `an_owner_that_missed_a_drain_saves_nothing_on_the_drained_host`, in `crates/protocol/tests/hosts/silent_backups.rs`, is expected to fail.
