# Bug 3011: a drain with no room never ends, and is never undone

**Found by.** A model that tested the log.

**How it shows.** `moorings drain` had neither ended nor said why after 90 s. After Ctrl-C the host was still draining, and each put there raised `NotSaved`.

**Cause.** `crates/daemon/src/admin/operations/draining.rs` gives up only for targets that can't be reached, and not for full ones. Nor is it told that its command has gone.

**Still open.** No fix has been tried. The manual already says that a drain which fails is undone.

**Test.** `test_a_drain_with_no_room_is_undone_once_its_command_has_gone`, in `tests/faults/test_limits_of_waits.py`, is expected to fail. It ends the command, and does not wait out the 45 s after which a drain should give up by itself.
