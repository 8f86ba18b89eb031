# Bug 519: after a restore, the sweep left a ticket in force with no record of it

**How it showed.** Names were published and read while the registry was lost and restored again and again. In 2 runs of 10, values were still held after every name had been unpublished. In one, a further restore found them.
If the object's body is among them, calls about the name also raise "run `moorings restore`" until that restore.

**Found by.** The developer of the fix for [bug 510](510-a-late-edition-drops-the-name.md).

**Cause.** There were two, besides [bug 518](518-a-restore-passes-over-a-changed-name.md).

- A restore that found a removed edition with its keepers noted only the groups of the first keeper, so the ticket was ended only there. The load still showed both faults with just this one left.
- A restore notes the tickets that are to be ended under ids that count from 0. A sweep that had ended one, and was held up across another loss and restore, found a different ticket under its id, and removed that note too.

**Fix.** The note has the groups of all the keepers. A sweep closes only the discard that it has had ended, and leaves any other to the next sweep.

**Cost.** None.

**Test.** `a_restore_ends_a_removed_edition_in_the_groups_of_all_its_keepers` and `a_sweep_closes_no_discard_that_a_later_restore_has_left_under_the_same_id` in `crates/protocol/tests/old_records.rs`.

**Attacked.** A tester ran several writers and readers on two names, in 4 runs of about 40 s with 82 losses of the registry and some 700 restores, with pauses, kills and rival restores in some. A checker found one order for all of about 20,000 calls. The new passes of the restore and the sweep's check were read, but not aimed at with faults, and the new tests were not run without the fix.
