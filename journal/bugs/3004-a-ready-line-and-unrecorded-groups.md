# Bug 3004: a ready line misses a value that was put without the log

**Found by** a model that tested the log, from what [bug 2901](2901-a-ready-line-misses-a-group.md) listed as not covered.

**How it showed.** Two hosts saved a value in a group that the log had not recorded. One was paused, and the other restarted, with no warning. Killing the first then lost the value.

**Cause.** A node that an operator had expelled was not listed as a stray. And a node at a new address passed over every older stray.

**Fix.** Every expelled node is a stray until it is known to have ended, and [the line warns of any](../decisions/who-may-keep.md).

**Test.** `a_successor_warns_of_a_keeper_that_an_operator_has_expelled` and the two after it, in `crates/protocol/tests/hosts/restarts.rs`.
