# Bug 792: `status` missed a value that every backup lacked while its owner was silent

**How it showed.** With `--copies 3`, both backups had found their copies of a value damaged, and its owner was paused. No fetch could have it, but `status` counted nothing as unavailable.

**Found by.** A tester suspected it, and a developer showed it.

**Cause.** One keeper spoke for each group, and only an owner hears what the others lack.

**Fix.** Each keeper names the values that it can't give. One is unavailable if all its keepers that answer name it.

**Cost.** For `status` and `ls`, a node also looks through the groups that it backs up. Its answer has that new meaning in wire version 32.

**Test.** `test_status_counts_a_value_that_every_backup_lacks_while_its_owner_is_silent`, in `tests/keeping/test_spill_disks.py`, fails without the fix.

**Attacked.** A tester saw the test fail without the fix, and tried eight mixes of damaged and paused keepers among three. Each time `status` counted the value as unavailable just when a fetch could not have it, and counted nothing once all were back.
