# Bug 326: a host that rejoined confirmed its old, damaged copy

**How it showed.** A keeper was paused, replaced and expelled. Its spilled copy and the owner's went bad unseen. It rejoined over a slow link to the registry, just as the host with the good copy was drained.
It took that host's place at once, and the value raised `ValueLost`.

**Found by.** A tester of the fix of [bug 270](270-newcomers-old-spilled-copy.md).

**Cause.** The first view that it read already named it as the newcomer, so it never let go of its copies. Bug 270's rule did not apply, since a store forgot through an expulsion that it had been a keeper's.

**Fix.** A store that comes through an expulsion counts as a keeper's, so that rule applies.

**Cost.** Its spilled values are copied again, as they are when it reads the earlier view.

**Test.** `an_expelled_keeper_that_first_hears_of_itself_as_the_newcomer_confirms_no_old_copy` in `crates/protocol/tests/unreadable.rs`. On real nodes the value was lost in four runs of four, and in none of two with the fix.

**Attacked.** A tester reran the case on real nodes, and read the change: a host that returns as a keeper is treated as before. A newcomer that is not expelled could still pass by the rule: [bug 361](361-a-newcomer-sleeps-through-its-promotion.md).
