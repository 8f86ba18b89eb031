# Bug 511: a restore gave an older edition in place of a lost one

**How it showed.** With `--copies 1`, day 2 was published while day 1's keeper was away. Day 2's keeper died as the registry was emptied. After the restore the other came back, and `lookup` gave day 1.

**Found by.** A tester of the fixes for published names.

**Cause.** The fix of [bug 306](306-restore-forgets-a-lost-name.md) never let a remembered edition that is lost displace one that is kept. The members could not tell whether it had been confirmed.

**Fix.** A publisher that finds its edition confirmed and still current tells a quorum so, before it answers. A review that finds the change finished shows the same.
A restore recalls such an edition in place of an earlier one of its run, so the name raises `ValueLost`. A lost edition whose `publish` never got that far still displaces nothing, so no confirmed object is freed for it.

A reader may be given an edition before its publisher gets that far (bug 604). So a reader that finds one unfinished now tells a quorum that it is **shown**, before it answers, and that counts as the publisher's word does.
Either word names the edition that was replaced. That gives their order even to a member that [is a view behind](650-an-edition-of-a-lost-view.md).
And a restore that can't hear some keepers recalls the lost edition at once, if it would otherwise serve the one before.
Bugs [831](831-restarts-forget-that-an-edition-was-published.md) and [833](833-an-edition-in-a-group-of-a-lost-view.md) were left. Part of the second has no fix.

**Cost.** A `publish` takes one more round trip to the members. So does a node's first `lookup` or `published` that finds a given `publish` unfinished, and it raises `Unavailable` if no quorum can be told.

**Test.** `test_a_lost_edition_outlives_the_registry_though_an_older_one_is_kept` in `tests/names/test_published_under_faults.py` fails without the fix.
For bug 604, `test_a_lost_edition_that_was_seen_does_not_give_way_to_an_older_one` in `tests/test_restore_races.py` does, and the three tests in `tests/test_repeated_restores.py` whose names start with `test_a_lost_edition`.

**Attacked.** A tester reran the first case, which passes, and saw the test fail without the fix. By reading, the rule frees no kept edition but one that a confirmed `publish` had replaced. Day 1 still comes back in two cases, three times of three each, as it did before the fix: if day 2 was published while the names were unsettled, and so began a new run (bug 603), and if a reader was given day 2 before its publisher had finished (bug 604).

**Attacked again.** A tester reran the cases of 511, 603 and 604 once each, which pass, and saw the three new tests fail without the fix. Day 1 still comes back in two cases, three times of three each, as it did before the fix: if the only bystander is restarted while day 1's keeper is away (bug 831), and if the publisher's host joined in a view that was lost (bug 833). The new recall of an edition of a lost view also leads to bug 832, which frees a confirmed checkpoint.

**Attacked again (bug 604).** A tester reran the case once, which passes, and saw the new tests fail without the fix. A kill between the reader's two tellings was only read. A shown edition still gives way to the one before if its group was made in a lost view, three times of three (bug 833).
