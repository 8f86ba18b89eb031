# Bug 3023: a suspended job took the run back

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A job loaded day 10 and was suspended. Others reached day 40. It then saved day 20, and the next save deleted day 40.

**Cause.** A save became the newest with no check that its parent still was.

**Fix.** The cluster remembers which saves it has seen. If another has saved its names since, the save is kept as `aside-N` and raises. See [A save's lineage](../superseded/lineage-of-saves.md).

**Test.** `test_a_cluster_that_was_overtaken_saves_beside_its_successor`, in `tests/saves/test_lineage.py`.
