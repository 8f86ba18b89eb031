# Bug 3033: a user who could only read took the lock

**Found by.** A model that tested the operator's tools.

**How it showed.** Another user ran `flock moorings.lock`, and the last save was refused.

**Cause.** `flock` needs only read access, which the umask gave everyone.

**Fix.** Only those who can write to the directory can open the lock, and an older one is narrowed. A reader can still lock a manifest, as a load does, which keeps that save from being removed. On a disk with room for two, that still lost the last save. So once a checkpoint has failed to write, it removes its grandparents whoever has them locked, and tries again.

**Test.** `test_whoever_can_only_read_the_directory_cannot_open_its_lock`, in `tests/saves/test_checkpoints.py`.
