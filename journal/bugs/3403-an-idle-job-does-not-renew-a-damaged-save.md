# 3403: an idle job does not renew a damaged save

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** If a file of the loaded save is damaged but keeps its length during a --checkpoint job that changes no name, the job exits with 0 unsaved, and the only sound copy ends with its nodes. A fix caused it (9ad6e1ac; the remainder of 3385): cf8c3f30 saved it anew.

**Cause.** `Found::has_its_files` compares only the files' lengths.

**Fix.** Before the save is left out, the hosts read every file that a load would need, and compare its checksum. Any failure makes the job save. So a job that changes nothing reads its checkpoint twice. A host may read from its cache, and so miss damage that only the disk has.

**Test.** `test_a_job_that_changes_nothing_saves_if_its_save_is_damaged` in `tests/saves/test_disks.py`.
