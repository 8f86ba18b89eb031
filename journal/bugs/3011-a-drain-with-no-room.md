# Bug 3011: a drain with no room never ends, and is never undone

**Found by.** A model that tested the log.

**How it shows.** `moorings drain` had neither ended nor said why after 90 s. After Ctrl-C the host was still draining, and each put there raised `NotSaved`.

**Cause.** `crates/daemon/src/admin/operations/draining.rs` gives up only for targets that can't be reached, and not for full ones. Nor is it told that its command has gone.

**Fix.** A drain is undone as soon as its command has gone. It also fails once no group has left its host for `expel_after` and 10 s, if `status` calls that host irreplaceable and no newcomer is pulling.
Either sign alone would end drains that could finish: a half-made copy counts as taken room, and a full newcomer may be about to be replaced.

**Test.** `test_a_drain_with_no_room_is_undone_once_its_command_has_gone`, in `tests/membership/test_waits.py`, failed before. `test_a_drain_with_no_room_says_so_and_is_undone`, beside it, waits for the drain to give up.
