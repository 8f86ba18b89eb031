# Bug 3003: a ready line after a reboot misses the last copy

**Found by** a model that tested the log.

**How it showed.** Of two hosts, one was paused until it was expelled, and the other rebooted. Its ready line had no warning, so the paused one was killed, and every value was lost.

**Cause.** After a reboot the former process stays in the view, so the group seemed to have both its keepers. The paused host was passed over, since it had been expelled before that process fell silent.

**Fix.** The line [warns of every silent node](../decisions/who-may-keep.md) that is not known to have ended. A keeper that has a successor at its address no longer makes a group whole.

**Test.** The two named `a_successor_after_a_reboot_…`, in `crates/protocol/tests/hosts/restarts.rs`.
