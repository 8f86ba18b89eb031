# Bug 361: a newcomer that slept through its promotion confirms its old, damaged copy

**How it showed.** A newcomer pulled a value, spilled it, and was paused. It was promoted, and then replaced. Its copy and the owner's went bad unseen.
It woke with a slow link to the registry, just as the host with the good copy was drained. It took that host's place at once, and the value raised `ValueLost`.
On real nodes that happened in four runs of four, and in none of three in which it read the view before the drain.

**Found by.** A tester of the fix of [bug 326](326-rejoined-newcomers-old-copy.md), who followed up an earlier tester's reading.

**Cause.** Every view that it read named it as the newcomer. So it never knew that it had been a keeper, and the rule of [bug 270](270-newcomers-old-spilled-copy.md) did not apply.
It must sleep for less than `expel_after`, or bug 326's rule does.

**Fix.** The view says since when each newcomer has been named. One that was named after the last epoch that it knows of has skipped a view that left it out, whatever it was before.
It treats its copies as spares, as it would have if it had read that view, and so pulls the spilled ones again. This one rule replaces those for a former keeper and for a host that was expelled.

**Cost.** The view has one more number for each group. Such a newcomer copies its spilled values again. One that was named throughout keeps them, however many views it skips.

**Test.** `a_newcomer_that_slept_through_its_promotion_and_its_replacement_confirms_no_old_copy` and `a_newcomer_that_slept_through_being_dismissed_and_named_again_confirms_no_old_copy`, in `crates/protocol/tests/unreadable.rs`, fail without the fix.
`a_newcomer_that_was_named_throughout_keeps_its_copy_though_it_skips_views` guards the other side.

**Attacked.** A tester rebuilt the case on four real nodes with etcd. The value was lost in two runs of two without the fix. With it, in four runs of four, the newcomer copied the value again and the drain ended. Both new tests, and those of bugs 270 and 326, fail if the rule is taken out.
