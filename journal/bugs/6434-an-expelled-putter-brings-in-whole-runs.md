# Bug 6434: an expelled putter brings in whole runs of pages

**Found by** the test suite, on sixteen cores. No release had it, and the test had passed on five.

**How it showed.** A worker was paused in a long put, and expelled. Its host's store was filled again, and when the worker resumed, the store had 88 MB more than its limit.

**Cause.** A copying thread asks whether its worker is still a member only between pieces. "Make a long value's fresh huge pages in runs" had each of eight threads bring in 16 MB at once, in place of 2. We take that for the cause, and did not trace it.

**Fix.** Puts bring in one piece at a time again, by "Bring in a put's pages one piece at a time again". A node's pulls keep their runs, since they hold their room until they end.

**Test.** `test_its_room_comes_back_and_it_harms_nobody_when_it_resumes`, in `tests/handoffs/test_memory_after_faults.py`. It needs eight cores to show this.
