# Bug 3029: a stray file lost the checkpoint

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A `.DS_Store` appeared during a job, and its last save was refused.

**Cause.** Any foreign entry failed a save, even in a directory that the job had checked.

**Fix.** The last save passes over any. Other saves, and a job's start, pass over hidden files in a directory that has had a save.

**Test.** `test_stray_files_do_not_fail_the_last_save_nor_hidden_ones_the_next_job`, in `tests/saves/test_checkpoints.py`.
