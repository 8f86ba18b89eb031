# Bug 513: a restore carried out an `unpublish` that had failed long before

**How it showed.** An `unpublish` was held up after its commit, and timed out. The registry was emptied and restored, which brought the name back. Any later restore, even of a sound registry, removed it.

**Found by.** A tester of the fixes for published names.

**Cause.** The node told the members of the removal, found the name back, and made no second try since nobody waited. The members kept the removal, and every restore obeyed it.

**Fix.** The node makes its second try though nobody waits, so the call takes effect as soon as the node is no longer held up. For a teller that dies, or is a reader or a sweep, there are two more rules.
A restore of a sound registry lets no remembered removal count against a current edition. And a member drops a removal whose edition is still current a whole review later.

That left a registry that was lost again before two reviews had passed, or later if a host had joined and been handed the removal (bug 606).
The rule of [bug 516](516-a-failed-publish-comes-back.md) mends both. A removal has the revision of the record that showed it, and does not count against an edition for which a restore has vouched since.

**Cost.** An `unpublish` that timed out across a restore now removes the name when its node goes on, as [the promises](../../docs/reference/promises.md) allow. So the first case no longer shows day 1 in between.

**Test.** `test_an_unpublish_that_timed_out_is_not_left_to_a_later_restore` and `test_a_restore_carries_out_no_unpublish_whose_node_has_died` in `tests/names/test_published_under_faults.py` fail without the fix. The second's case of an emptied registry fails without that rule.
So does `test_an_unpublish_that_a_backup_undid_stays_undone` in `tests/test_repeated_restores.py`, with and without a host that joins.
`a_removal_that_came_to_nothing_is_dropped_by_the_second_review` is in `crates/protocol/src/published/news.rs`.

**Attacked.** A tester saw both tests fail without the fix. The first case now gives `NotFound` once the node goes on, and the tester agrees that the promises allow that: the call had timed out and its node was held up. In 18 cases a `publish` came before the second try or beside one of its requests, some with another `unpublish` or a further rollback, and none lost the new object. A confirmed removal outlived a rollback that was left for 75 s, but the rule for a sound registry lets one be undone for good if the registry goes back during a restore (bug 600), and a host that joins keeps the open case alive past its 64 s (bug 606).

**Attacked again.** A tester reran the case of 606, which passes, and saw both cases of the new test fail without the fix. But a backup that has the commit of the undone `unpublish` still makes the next restore remove the name and free its object, three times of three, as it did before the fix (bug 830).

**Attacked again (bug 606).** A tester reran the case once, which passes, and saw the test with a joining host fail without the fix. A backup with the commit of the undone `unpublish` still removes the name (bug 830).
