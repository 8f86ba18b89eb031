# Bug 6165: a salvage of names in doubt loads with no word

**Found by.** A model that tried the known issues on real nodes.

**How it showed.** After `recover --force`, `lookup` rightly raised. But `salvage` exited with 0, and the next job started with `ocean` of step 2 and `ice` of step 1.

**Cause.** Only the command's output spoke of the doubt, and it asked the node's own status, which a frozen node does not give.

**Fix.** The doubt comes with the table whose names are taken. Such a save is a `salvaged-ID`, so its directory does not load until somebody has chosen it, and the exit code is 3. A job's own salvage was one already, and keeps its exit code. [Bug 6321](6321-a-salvage-before-the-recovery-hides-the-doubt.md) is the same without the recovery.

**Test.** `test_names_that_are_in_doubt_load_only_once_somebody_has_chosen` in `tests/saves/test_salvage.py` takes the place of a test that looked only for the warning.

**Cost.** Such a salvage takes a rename, or a load by path.
