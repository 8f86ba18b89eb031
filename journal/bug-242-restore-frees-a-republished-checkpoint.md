# Bug 242: a restore freed a checkpoint that had been unpublished and published anew

**How it showed.** A name was unpublished and published again after a backup, and the keepers of its old object died. After a rollback and a restore it raised `ValueLost`, and the new object was freed.

**Found by.** A tester of the operator's tools.

**Cause.** A record that is removed counts its revisions again from the view's first. So within one view the newer edition had the lower revision, and the backup's lost edition stood.

**Fix.** An edition that is lost gives way to a confirmed one of the same view that the record knows nothing of. Any other edition of a removed record has been ended, and never stood.

**Still open.** If the name was not published again, it comes back, and raises `ValueLost` until it is unpublished again. No node remembers an `unpublish`, so the restore sees
just what it would of a checkpoint that was lost with its keepers. `a_restore_brings_back_no_unpublished_name_whose_keepers_have_died` shows it. Having the members remember each `unpublish` has not been tried.

**Cost.** None.

**Test.** `a_restore_prefers_a_name_that_was_published_anew_to_its_lost_edition_in_a_backup` in `crates/protocol/tests/old_records.rs`.
