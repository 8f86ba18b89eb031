# Bug 3290: of two prefixes that were saved in version 1, a load takes only the newer

**Found by.** The model that fixed bug 3022, of which it is the rest, and one that tested that fix.

**How it shows.** The load succeeds without the older prefix, and says so only on standard error. The older save is never removed.

**Cause.** Version 1 does not record its prefix. The same two saves are left by a job that removed one name and published the other.

**Given up.** Version 1 does not say whether a name that it lacks was removed. With cf8c3f30, one program saved `ocean/` and then `air/`; and two `--checkpoint` jobs ran, of which the second removed the ocean's name and published the air's. The two directories were the same in every name and byte. One must give both names, and the other only one, so no load is right for both. Loading only the newer is what that release documented. The changelog gives the step: load each by its path, and save again.

Two fixes were then built. Loading both saves passed this test, but by the same rule gives an upgraded run the names that it had removed. Refusing such a directory stopped the first job of an upgraded run whose names change, in `test_an_upgraded_run_keeps_only_two_saves`, and such a directory must carry on.

**Test.** `test_a_load_takes_every_prefix_that_was_saved_in_version_1`, in `tests/saves/test_lineage.py`, is expected to fail.

**How it ended.** Such a directory is now [refused](../decisions/saves-in-doubt.md), and `--checkpoint` alone goes on from the newer save. The test is now `test_a_load_leaves_out_no_prefix_that_was_saved_in_version_1`. It expects the refusal, and then both prefixes by their paths.
