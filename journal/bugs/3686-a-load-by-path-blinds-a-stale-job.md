# 3686: a load by path blinds a stale job

**Found by** a model that tested version 3 of the saves.

**How it showed.** A stale job loaded the save of `mesh/` by its path, and could then take another prefix back.

**Cause.** A load by path noted every save beside it as seen.

**Fix.** If the cluster has been there before, it notes only those whose prefixes overlap the loaded one's. That still included a save with no prefix, which was [bug 3861](3861-a-load-by-path-blinds-a-job-with-no-prefix.md).

**Test.** `test_a_load_of_one_prefix_by_its_path_does_not_see_anothers_rival` in `tests/saves/test_lineage.py`.
