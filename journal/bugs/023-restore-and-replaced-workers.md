# Bug 23: a restore gave a name back to a worker that had been replaced

**How it showed.** After a rollback and a restore, the old worker overwrote its successor's checkpoint, and the successor was refused.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A restore left a name with whichever living worker the registry gave it to.

**Fix.** Each node reports its workers that have no name. Such a worker never gets one, so a record that names it is old, and is removed, even if the successor has left since. Nodes
are then made to check the holders that they remember.

**Cost.** A longer answer to the restore's question.

**Test.** `test_a_replaced_worker_does_not_get_its_name_back` in `tests/test_old_registry.py`.

**Attacked.** A second reader read the fix and ran its test under load, and tried nothing new.
