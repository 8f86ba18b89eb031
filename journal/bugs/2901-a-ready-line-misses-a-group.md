# Bug 2901: a ready line misses a group

**Still open.** [The reading that found it](../reading-groups-and-sums.md#bug-2901-a-ready-line-misses-a-group) has the cause.

**Test.** `the_paused_last_keeper_of_an_unrecorded_group_is_awaited`, in `crates/protocol/tests/hosts/restarts.rs`, is expected to fail.
