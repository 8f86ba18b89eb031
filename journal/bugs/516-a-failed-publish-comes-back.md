# Bug 516: a second restore within seconds gave the object of a `publish` that had failed

**How it showed.** A `publish` of day 2 was under way across a loss of the registry and a restore, and raised `Unavailable`. `lookup` gave day 1. The registry was emptied again before the next sweep, within about 4 s.
That restore gave day 2, and freed day 1.

**Found by.** The developer of the fix for [bug 510](510-a-late-edition-drops-the-name.md).

**Cause.** The publisher confirms day 2 just after the first restore has discarded it. Only the record says so, and to the second restore it is the newest confirmed edition.

**Fix.** One rule mends this and bugs [513](513-a-failed-unpublish-strikes-later.md), [602](517-a-backup-of-an-undone-commit.md), 606 and [760](760-a-left-out-host-overturns-a-restore.md):
**no change from before a restore counts against what that restore left** (`protocol/src/published/evidence.rs`).

- A restore of a registry that has lost something **vouches** for each edition that it lets readers have. It notes in the record the revision that it wrote, which is above all that were lost, and tells every member before the nodes go on. Reviews pass that on.
- The next restore passes over a later edition of that run, or a removal, whose revision is lower. So it does if a backup has that edition as current, or as an intent.
- Where the name meant nothing there is no edition to vouch for. The members are told which tickets were discarded, and that the restore heard every group.
- Each new change counts on from the last restore's revision. So it never passes for an undone one, even if its record has gone back unnoticed.

The rule frees no edition that is kept and whose publisher may have heard of success, so [bug 371](371-publish-across-two-restores.md) stays mended.
A restore vouches for nothing that keepers whom it could not hear may have replaced, and tells only of records that it has written.
At first neither held after lost views ([bug 832](832-a-lost-views-revisions-free-a-checkpoint.md)), and a backup's `unpublish` still counted ([bug 830](830-a-backup-of-an-undone-unpublish.md)).

**Cost.** A restore of an old registry now writes every name, as one of an empty registry did, and so does the sweep that settles the names. It asks the members two more questions, and one for each 256 names.
A record, a removal, a remembered edition and a member's word in a hearing have new formats.

**Test.** `test_a_publish_that_a_restore_undid_stays_undone_after_another` in `tests/test_restore_races.py` fails without the fix. So do the six cases of `test_a_publish_that_a_restore_undid_stays_undone` in `tests/test_repeated_restores.py`.
`test_an_unpublish_counts_though_the_registry_has_lost_a_restore_unnoticed` there fails without the last point.

**Attacked.** A tester saw the six new cases fail without the fix and pass with it. Under load, with about 200 restores beside pauses and kills, a record of 32,000 calls had one order. Nor did over 100 restores from old backups or none, beside restarts and absent keepers, give a wrong answer. But the rule frees a kept, confirmed checkpoint whose record counts on from a lost view, four times of four, which did not happen before the fix (bug 832), and it does not cover a backup of an undone `unpublish` (bug 830).
