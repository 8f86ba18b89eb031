# Bug 3037: one host's hung mount hung the save

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A save of 3 MiB had neither ended nor said why after 100 s.

**Cause.** A scribe that is stuck on a disk still answers its node, and tasks had no deadline.

**Fix.** Scribes report progress. One that has none for 30 s loses its share to one that has finished, in a load too. With a hung FUSE mount on one host of three, a load gave every value after 30 s. See [A job's last save](../decisions/last-saves.md).

**Test.** `test_another_host_takes_the_share_of_one_that_hangs`, in `tests/saves/test_saves_under_faults.py`.
