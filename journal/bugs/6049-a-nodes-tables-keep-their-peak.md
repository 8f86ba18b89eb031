# Bug 6049: a node's tables keep their peak

**Found by.** A model that tested the stores at their limits.

**How it shows.** A worker keeps 600,000 fetched rows at once, and then drops them all. The node's heap stays at 55 MiB for as long as that worker is connected, where 16 MB is promised. 100,000 calls of `fetch_async` at once leave 46 to 81 MiB, and as many waiting puts 29 to 43 MiB on each of three nodes.

**Cause.** By reading, hash tables never shrink: a session's `pins` and `pin_ids.free`, and probably `Calls::by_worker`, `Copies::pulls` and `Admission::wanted`. `free_buffers` tidies only the two backlogs.

**Not fixed.** It was left for worse bugs, and no fix was tried. Those tables should shrink when the node is idle.

**Test.** `test_many_fetched_arrays_leave_nothing_once_they_are_dropped`, in `tests/keeping/test_heap.py`, is expected to fail. It covers only the rows. It measures memory, so it is not strict.
