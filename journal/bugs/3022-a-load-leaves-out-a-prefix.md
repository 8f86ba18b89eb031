# Bug 3022: a load left out an earlier prefix

**Found by.** A model that showed the items of the known list.

**How it showed.** After saves of `ocean/` and `air/`, a load gave only the air. The ocean started afresh, and its save deleted day 100.

**Cause.** A load took the highest number, whatever its names.

**Fix.** It takes each name from its newest save. See [A save's lineage](../superseded/lineage-of-saves.md). Version 1 does not say what its prefix was, so of two such saves the older is still left out. That is now said, and it is never removed.

**Test.** `test_a_load_takes_every_prefix_that_was_saved`, in `tests/saves/test_lineage.py`.
