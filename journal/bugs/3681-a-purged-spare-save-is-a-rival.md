# 3681: a purged spare save is a rival

**Found by** a model that tested version 3 of the saves.

**How it showed.** A job's spare previous save lost its files while it ran. Its own save was set aside, and it exited with 125. The fix of bug 3574 caused it.

**Cause.** A readable save was noted as seen only by its lineage, which was then gone.

**Fix.** Every save that is seen is noted by its number too, and one that a later save does without is no rival.

**Test.** `test_a_save_that_was_seen_is_no_rival_once_its_files_have_gone` in `tests/saves/test_lineage.py`.
