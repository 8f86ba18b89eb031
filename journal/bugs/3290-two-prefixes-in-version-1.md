# Bug 3290: of two prefixes that were saved in version 1, a load takes only the newer

**Found by.** The model that fixed bug 3022, of which it is the rest, and one that tested that fix.

**How it shows.** The load succeeds without the older prefix, and says so only on standard error. The older save is never removed.

**Cause.** Version 1 does not record its prefix. The same two saves are left by a job that removed one name and published the other.

**Still open.** No fix was built. Merging would bring that job's removed names back, and refusing would stop it at the upgrade.

**Test.** `test_a_load_takes_every_prefix_that_was_saved_in_version_1`, in `tests/api/test_lineage_of_saves.py`, is expected to fail.
