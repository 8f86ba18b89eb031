# Bug 3508: a waiting fetch holds up a repair

**Found by** a model that tested the core under faults.

**How it showed.** A fetch of 1 MB waited for room on a full host. The value's backup died, and the owner picked that host as the newcomer. The repair stood still for as long as the fetch was tried, 41 s in one run, though another host was empty. A second death 15 s later lost the value. cf8c3f30 does the same.

**Cause.** `Copies::seek` gives a copy that a worker awaits `Purpose::Fetch`, even if it is to be kept. It then waits in the line of fetches, and not among the repairs, so no `NoRoomForInventory` is sent. It has no pull, so it is not reported as stalled either.

**Fix.** A fetch that has waited 1 s for room is reported like a stuck repair. That has no effect unless an inventory waits for the value.

**Test.** `test_a_repair_goes_round_a_full_host_that_is_fetching_the_value` in `tests/keeping/test_repairs.py`.
