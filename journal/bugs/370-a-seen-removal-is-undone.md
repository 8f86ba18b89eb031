# Bug 370: a restore undoes a removal that others have seen, and the `unpublish` can take effect twice

**How it showed.** While an `unpublish` was under way, another worker's `lookup` raised `NotFound`, and its own `unpublish` returned `False`. The registry was then lost and restored, and `lookup` gave the old object again.
If that worker published a new object just then, the first `unpublish` removed that too, though the `publish` had returned. The answers fit no order.

**Found by.** A tester of the fix for [bug 338](338-unpublish-straddles-a-restore.md), by holding up requests to the registry.

**Cause.** Others can read a removal from its commit on, but a restore respects it only once the members have been told. That is older than the fix of bug 338.
The second try came with that fix, and removes whatever is current by its commit. The `publish` must fall between that and the read which found the old edition back.

**Fix.** The second try removes only the edition that the first did. If another has replaced it, the `unpublish` withdraws and returns `True`, as if it had come just before that `publish`.

And nobody is shown a removal until the members know of it. A `lookup`, a `published` or another `unpublish` that finds one unfinished does what its own node would: it renews its lease, tells a quorum, and reads the record again
(`daemon/src/publications/showing.rs`). If the edition is back by then, the call starts anew. So a restore either has the members' word, or undoes only what nobody has seen.
The second read now follows a check of the lease, since a restore that had asked the members too early could still be writing.

**Cost.** A call that finds a change unfinished takes a renewal, a hearing and two reads more, once on each node. It waits for no publisher or keeper.

**Test.** `test_an_unpublish_that_straddles_a_restore_takes_effect_once` and `test_a_removal_that_was_seen_outlives_a_restore` in `tests/test_restore_races.py` fail without the fix.

**Attacked.** A tester held up each request of the second try on real nodes, in 18 cases: beside a `publish`, a further restore or a take-over, with named workers, and with a caller that gave up. None lost the new object or hung.
Only a further restore left a ticket behind, which a sweep ended.
That tester also found [bug 380](380-second-try-returns-false.md).
A later tester saw the three cases of a seen removal fail without the fix. The changed tests are as strict: that of bug 338 and that of the second try each fail in a build with its rule taken out. Loads with several writers on each name had no wrong answer in about 125,000 calls beside 715 restores, where the old code had three in 13,000. An `unpublish` that times out before its second try is still carried out by a later restore, which is the older [bug 513](513-a-failed-unpublish-strikes-later.md).
