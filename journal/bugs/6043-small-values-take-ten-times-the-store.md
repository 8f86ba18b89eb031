# Bug 6043: small values take ten times the store

**Found by.** A model that tested the stores at their limits.

**How it shows.** A worker puts 450,000 values of 8 bytes on nodes of 32 MiB. Each takes about 700 bytes of the owner's heap and 430 of the backup's, while `--memory` charges it 64. So the owner has 335 MiB where the manual promises 115, and its store is not yet full. By that ratio a job would be killed for memory before any put raised `StoreFull`, though no limit was tried. The memory comes back after the drop.

**Cause.** Admission counts only slots and pages. Each copy also has a lease, a blob and entries in several tables, and the owner keeps a string for the line that put it.

**Not fixed.** Each copy should be charged for its bookkeeping too. That changes how full every store of small values is, and so the numbers of placement and of many tests. It was not built.

**Test.** `test_small_values_take_no_more_than_the_manual_says`, in `tests/keeping/test_heap.py`, is expected to fail. It measures memory, so it is not strict.
