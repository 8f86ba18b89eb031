# 3685: another prefix blinds a stale job

**Found by** a model that tested version 3 of the saves.

**How it showed.** A stale job saved `log/` to an archive, and could then take another prefix back there.

**Cause.** Its first save looked for relatives only in the history under its own prefix.

**Fix.** It looks in the cluster's whole history.

**Test.** `test_a_first_save_of_one_prefix_does_not_see_anothers_rival` in `tests/saves/test_lineage.py`.
