# 3325: an abandoned save is mixed into its run

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, after going back to an earlier save by its path and saving, every load also publishes the abandoned save's names if they differ (sst/day-40 beside sst/day-20), with only a line on stderr; cf8c3f30 gave the newest save alone. A fix caused it (0159c783).

**Cause.** In `crates/client/src/saves/lineage.rs`, a save that was passed over on purpose is only marked as seen, so the next does not supersede it. `follow` keeps two saves apart only if they share a name, even when they are of one run.

**Fix.** A save supersedes every earlier one of its run, under its prefix.

**Test.** `test_a_save_that_was_passed_over_is_not_mixed_in` in `tests/saves/test_lineage.py`.
