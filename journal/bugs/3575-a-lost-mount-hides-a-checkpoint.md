# 3575: a lost mount hides a checkpoint

**Found by** a model that tested the operator's tools.

**How it showed.** The host that saves has lost the shared disk, and can write to its mount point. The save goes to its local disk, the job exits with 0, and the next job loads the save before. The fix of bug 3030 caused it: cf8c3f30 exits with 125.

**Cause.** `Unfinished::begin` makes the directory again on the local disk. Every other scribe then fails, and their shares move to this host, as in bug 3569.

**Fix.** A save to a directory that has none first has every host look for its folder, and raises `NotSaved` if one can't see it. The job then saves through another host. Only the very directory that a job checked at its start is spared that. A job on one host has no other to tell it.

**Test.** `test_a_host_that_has_lost_its_mount_confirms_no_save` in `tests/saves/test_disks.py`.
