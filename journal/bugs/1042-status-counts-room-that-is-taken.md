# Bug 1042: `status` counted room that a repair could not use

**How it showed.** Two hosts kept a checkpoint, and only a third could take it over. `irreplaceable` was empty. One keeper died, the repair found no room, and a second death 15 s later lost the values.
The third host had fetched arrays in its memory; or the values were of 4,200 bytes, and took two pages each; or its room was on a disk, and they were too small to spill.

**Found by.** A tester of operations.

**Cause.** A host's room was its capacity less the lengths of its kept copies. But the store admits a repair by the pages that are in use, whatever for.

**Fix.** All that the store has in use counts as taken, unless a repair could evict or spill it (`SpareRoom::of`). A group is measured in pages and slots, and its values of up to `--carry-limit` must fit in memory.
A disk is no room while what can't be spilled has taken more than the memory. An array that a host has of the group's own values is not counted twice.

**Cost.** A host's status has more numbers, in wire version 33, and takes another pass over its copies. The warning can come and go with a host's arrays, drafts and fetches.
A group's small values are told by the `--carry-limit` of the host that describes it, so the hosts must have the same, as [the limits](../../docs/reference/limits.md) ask.
At first carried values counted twice, which could raise a false warning ([1300](1300-carried-values-raise-a-false-warning.md)).

A look holds up a node for longer, in proportion to its spares and its copies that could spill. No error, false silence or loss came of that.
These are medians of 11 looks, on two cores of a busy machine, with values of 200 bytes and `--carry-limit 64`. The three figures are the CPU ms of the owner, the backup, and a host that has fetched every value.

| copies | before | after | `stats()`, ms |
| --- | --- | --- | --- |
| 100,000, no disk | 13, 7, 7 | 13, 9, 28 | from 22 to 40 |
| 100,000, spill disk | 14, 7, 7 | 45, 39, 69 | from 19 to 94 |
| 400,000, spill disk | 62, 35, 33 | 221, 202, 312 | from 87 to 438 |

**Test.** `test_status_counts_no_room_that_fetched_arrays_take` and `test_status_counts_whole_pages_and_no_disk_for_small_values`, in `tests/keeping/test_repairs.py`, fail without the fix.
`test_status_needs_no_second_room_for_what_a_host_has_fetched` guards against a false warning. Wherever they see no warning, they kill a keeper and wait for the repair.

**Attacked.** A tester reran the three cases, which now warn, and compared the warning with a real repair on 61 clusters, with values of 1 KB to 3 MB, disks, and fetched arrays of the same and other values. No warning was missed and no node panicked, but two were false: carried copies of the group's own values are counted twice (bug 1300). A look now takes a node with a spill disk 39 to 69 ms for 100,000 copies, where it took 7 to 14, and up to 312 ms for 400,000, where it took 62 at most. The four cases of the new tests that demand a warning fail without the fix, and overflow was checked only by reading.
