# Bug 3509: a repair waits on a host that is too small

**Found by** a model that tested the core under faults.

**How it showed.** A keeper of a value of 40 MiB died. The owner picked a host of 32 MiB, with a spill directory, whose program put 4 MB a second. The repair never ended, though another host had 900 MiB free and `irreplaceable` was empty. A second death 30 s later lost the value.

**Cause.** The value can never be admitted there. But `review_repairs` reports no stuck repair while the disk has written anything in the last 2 s. `Placement::newcomer` ignores `store_bytes`, though the view has it.

**Fix.** A repair that is larger than the store is reported at once, whatever the disk is doing.

**Test.** `test_a_repair_goes_round_a_spilling_host_that_is_too_small` in `tests/keeping/test_repairs.py`.
