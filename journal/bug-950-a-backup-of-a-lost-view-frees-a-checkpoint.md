# Bug 950: a backup made in views that were lost freed a checkpoint confirmed since

**How it showed.** With `--copies 1`, day 1 was published in views that were lost with all who had read them, and a backup was made there. After a restore, day 2 was published, and restarts took the views past the lost ones.
The registry went back to the backup, and was restored with every member present. The name raised `ValueLost`, and day 2 was freed.

**Found by.** A tester of the fix for [bug 832](bug-832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** The restore knew the backup's view for a rival, but believed its records unless the rival's hosts had been left out. Day 1's revision was of a lost view, and so above day 2's.

**Fix.** A restore that replaces a rival view always removes its leases, names and published records first, and rebuilds them as on an emptied registry. The leases go first, so no node takes what is left for sound.
It removes only what it had read while the view was still the rival. An earlier view of the members' own history is never a rival. One with a higher number is refused as before.

**Cost.** What only such a backup knew, from before the histories parted, is forgotten, as it is when the registry is emptied.

**Test.** `test_a_backup_of_a_lost_view_frees_nothing_published_since` in `tests/test_repeated_restores.py`.
