# Bug 790: a `publish` was confirmed while the owner was finding out that its value was lost

**How it showed.** Both keepers had found their copies of a value damaged, and the owner had yet to hear so from the backup. It confirmed a published ticket of that value, so the name's last good object would end.

**Found by.** A tester suspected it, and a developer showed it on the protocol's nodes.

**Cause.** The fix of [bug 402](402-publish-confirms-a-value-lost-on-disk.md) named only the values that were known to be lost when the request came.

**Fix.** The owner saves the ticket at once, so that no withdrawal overtakes it. But it answers only when each of its values that it can't read has been mended, or is lost (`Keeper::answer_publishes`).
Damage that it finds later is told after that answer.

**Cost.** Such a `publish` waits for that copy to be pulled, behind other repairs. If the owner has no room for it, it waits until a backup has taken over.

**Test.** `a_publish_is_not_confirmed_of_a_value_that_both_keepers_have_found_damaged` and `a_publish_waits_until_the_owner_has_mended_its_copy`, in `crates/protocol/tests/unreadable.rs`, fail without the fix.

**Attacked.** A tester published during an inquiry on real nodes in ten variants: the backup's copy good or bad, the owner full or killed, the backup restarted, a short timeout, and a publisher that had the bytes. A publish that returned could always be read, one that failed left the name's last object, and nothing was left. The two protocol tests were only read.
