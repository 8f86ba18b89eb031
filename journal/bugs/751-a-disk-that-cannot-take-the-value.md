# Bug 751: `status` saw room on a spilling host whose memory was smaller than the value

**How it showed.** Two hosts kept a value of 40 MiB, and the third had 16 MiB and a large disk. `irreplaceable` was empty. The backup died, and the value stayed short of one.

**Found by.** A tester of the operator's tools.

**Cause.** Only each group's total was compared with a host's room. But a value must also fit in its keeper's `--memory`.

**Fix.** Each host also reports its memory, and the largest value of each group that it describes. A host that is too small for that value is no room for the group.

**Cost.** One more number for each group in a host's status, in wire version 32.

**Test.** `test_status_counts_no_room_on_a_host_whose_memory_is_smaller_than_a_value`, in `tests/keeping/test_spill_disks.py`, fails without the fix.

**Attacked.** A tester reran the first case, and it held; the new test fails with the fix taken out. `irreplaceable` agreed with what the repair then did in six more cases of six: a value of just under, exactly and one byte over the spilling host's memory, and small spilling hosts beside one that was large enough.
