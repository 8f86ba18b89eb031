# Bug 3021: a save removed the only save of another job

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A save of `member-1` deleted that of `member-10`. Jobs of an array deleted each other's.

**Cause.** An earlier save counted as replaced if its names began with the new prefix, whether or not this cluster had ever had them.

**Fix.** A save removes only what it descends from. See [A save's lineage](../superseded/lineage-of-saves.md).

**Test.** `test_a_save_removes_none_that_its_cluster_never_loaded`, in `tests/saves/test_lineage.py`.
