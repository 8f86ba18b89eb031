# Bug 361: a newcomer that slept through its promotion confirms its old, damaged copy

**How it showed.** A newcomer pulled a value, spilled it, and was paused. It was promoted, and then replaced. Its copy and the owner's went bad unseen.
It woke with a slow link to the registry, just as the host with the good copy was drained. It took that host's place at once, and the value raised `ValueLost`.
On real nodes that happened in four runs of four, and in none of three in which it read the view before the drain.

**Found by.** A tester of the fix of [bug 326](bug-326-rejoined-newcomers-old-copy.md), who followed up an earlier tester's reading.

**Cause.** Every view that it read named it as the newcomer. So it never knew that it had been a keeper, and the rule of [bug 270](bug-270-newcomers-old-spilled-copy.md) did not apply.
It must sleep for less than `expel_after`, or bug 326's rule does.

**Test.** `nor_does_a_newcomer_that_slept_through_its_promotion_and_its_replacement` in `crates/protocol/tests/unreadable.rs` is expected to fail.

**Still open.** No fix has been tried on real nodes. A newcomer that has confirmed an inventory could pull its spilled values again if it then skips views.
But one that was never replaced would do so too, and would throw away what may be the last good copy. It would be better to read and check those copies, or for the view to say since when it has been the newcomer.
