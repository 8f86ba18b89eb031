# Bug 950: a backup made in views that were lost freed a checkpoint confirmed since

**How it showed.** With `--copies 1`, day 1 was published in views that were lost with all who had read them, and a backup was made there. After a restore, day 2 was published, and restarts took the views past the lost ones.
The registry went back to the backup, and was restored with every member present. The name raised `ValueLost`, and day 2 was freed.

**Found by.** A tester of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** The restore knew the backup's view for a rival, but believed its records unless the rival's hosts had been left out. Day 1's revision was of a lost view, and so above day 2's.

**Fix.** A restore that replaces a rival view always removes its leases, names and published records first, and rebuilds them as on an emptied registry. The leases go first, so no node takes what is left for sound.
It removes only what it had read while the view was still the rival. An earlier view of the members' own history is never a rival. One with a higher number is refused as before.

**Cost.** What only such a backup knew, from before the histories parted, is forgotten, as it is when the registry is emptied.

**Test.** `test_a_backup_of_a_lost_view_frees_nothing_published_since` in `tests/test_repeated_restores.py`.

**Attacked.** A tester reran the case, which now keeps day 2. Over a backup of a lost view, 42 names (published before and since, replaced, or unpublished) were right in 7 runs of 7: a plain restore, three at once, only the view put back, a keeper paused and left out, a keeper dead (whose names raised `ValueLost`), and twice with the restoring node killed among the removals and then declared dead. A slow restore from the other history was refused, and removed nothing that had been confirmed meanwhile, in 4 of 4. Only `--copies 1` was tried, and the new test was not run without the fix.
