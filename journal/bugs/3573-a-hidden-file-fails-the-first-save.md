# 3573: a hidden file fails the first save

**Found by** a model that tested the operator's tools.

**How it showed.** A new directory has only a hidden file, such as `.DS_Store`. `save` is refused, and `load` reports damage and not `NotFound`.

**Cause.** `Listing::add_entries` passes over hidden files only beside a lock or a save. That looks deliberate, but the manual has no such condition.

**Fix.** Hidden files are always passed over.

**Test.** `test_a_hidden_file_does_not_fail_the_first_save` in `tests/saves/test_disks.py`.
