# Bug 6373: a salvage waits 5 s for each last copy on a hung disk

**Found by.** The model that fixed [bug 6243](6243-a-salvage-waits-on-a-hung-disk.md), which left it.

**How it shows.** With `--copies 1`, about 32 of 40 values are only on a spill disk that hangs. The salvage has not ended after 20 s, and a job's time limit could end it before it has saved the rest.

**Cause.** A slow store is asked last, but it is still asked for each value that no other has. Only asking shows that the value is not in its memory.

**Not fixed.** A store that has stalled could be asked only for what it has in memory. That has not been tried, and it must not give up on a disk that is merely slow.

**Test.** `test_a_hung_disk_costs_no_wait_for_each_of_its_last_copies`, in `tests/saves/test_salvage.py`, is expected to fail.
