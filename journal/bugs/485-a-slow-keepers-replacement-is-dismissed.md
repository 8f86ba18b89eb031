# Bug 485: the replacement of a slow keeper was dismissed as soon as it was named

**How it showed.** An owner named a newcomer in place of a slow keeper that lacked a value, and at its next look asked to dismiss it. That could repeat for as long as the keeper's
answer came later than that look, and meanwhile the value was short of a copy. It was shown on bare nodes only.

**Found by.** Reading, for the fix of [bug 403](403-a-slow-keeper-as-its-own-newcomer.md).

**Cause.** Naming a newcomer begins an epoch, in which each follower says anew what it lacks. Until it had, the slow keeper counted as fit, and the newcomer as needless.

**Fix.** A group that seems to have enough keepers keeps its newcomer until each slow keeper has answered the inventory.

**Cost.** A needless newcomer may be filled for a little longer.

**Test.** `its_replacement_is_not_dismissed_before_it_can_say_again_what_it_lacks`, in `crates/protocol/tests/unreadable.rs`, fails without the fix.

**Attacked.** A tester saw its test fail without the fix, and read the change: a follower says what it lacks before it confirms an inventory, so the owner never takes it for whole. On real nodes, a value that a slow host lacked had all its copies as soon as a fourth host had joined, in four runs of four. Those runs were not made without the fix.
