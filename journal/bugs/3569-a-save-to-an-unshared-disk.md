# 3569: a save to an unshared disk

**Found by** a model that tested the operator's tools.

**How it showed.** A save to a disk that the hosts don't share succeeds, where it should raise `NotSaved`. A load on the same hosts calls it damaged. Copy it from the host that saved. The fix of bug 3030 caused it: cf8c3f30 refuses the save.

**Cause.** A share of a save moves if its scribe can't write, so the employer's own host writes it all. A share of a load does not move if its scribe can't see the files.

**Fix.** A plain save raises `NotSaved` if any host that has a share can't see its folder. Only a job's last save still moves such a share, since its disk was checked at the start.

**Test.** `test_a_save_to_an_unshared_disk_is_refused_or_can_be_loaded` in `tests/saves/test_disks.py`.
