# Bug 6245: a thousand saves in one directory can't be loaded

**Found by.** A model that tested saves and disks on real nodes.

**How it showed.** 1,030 members each saved their own prefix. Under the usual limit of 1,024 open files, the load was refused with `Too many open files`.

**Cause.** A load kept a locked file open for every save of the directory, so that no new save would remove it.

**Fix.** It locks the newest 64. If it fails and an older one has gone meanwhile, it starts again. A save is renamed away before its files are removed and every byte is checked, so no part of a removed save passes for whole. To raise the process's limit was rejected, since a library should not change that.

**Test.** `test_a_load_may_take_from_more_saves_than_it_may_open_files` and `test_a_load_starts_again_if_a_save_that_it_could_not_lock_is_replaced` in `tests/saves/test_prefixes.py`.

**Cost.** A load of over 64 saves that are being replaced all the while may start again and again, until its timeout.
