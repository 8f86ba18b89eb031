# 3683: a twin in an archive is no rival

**Found by** a model that tested version 3 of the saves.

**How it showed.** A stale job took an archive back, though a successor had saved there since it began.

**Cause.** That save repeated an earlier one, and so kept its time.

**Fix.** Such a save states its true time too, which decides whether it is a rival.

**Test.** `test_a_repeated_save_is_as_new_as_its_making` in `tests/saves/test_lineage.py`.
