# Bug 3035: a save ran out of open files

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** 3,000 small arrays could not be saved under `ulimit -n 256`.

**Cause.** Each of 8 threads kept 64 files open. So did a load's.

**Fix.** Together they keep to half of the limit.

**Test.** `test_many_small_values_are_saved_and_loaded_with_few_open_files`, in `tests/saves/test_checkpoints.py`.
