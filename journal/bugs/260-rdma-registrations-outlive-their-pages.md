# Bug 260: an RDMA registration could outlive its pages

**How it showed.** UCX, which Open MPI uses for RDMA, keeps registrations by address until its hooks in libc say that the memory has gone. They said nothing when a fetched array or a draft was dropped,
or a draft sealed. So an `MPI_Send` of the next array at that address could send the pages of the last.

**Found by.** A reader's suspicion, and then a listener on UCX's own hooks.

**Cause.** rustix calls the kernel directly. And a fetched array is never unmapped at all: it is part of one mapping of the store, whose pages the node replaces from another process.

**Fix.** `munmap`, and the `mmap` of a seal, go through libc. Before a fetched array's pin goes, libc's `madvise(MADV_DONTNEED)` is called on its pages, which in a shared mapping changes no bytes.

**Cost.** One system call for each fetched buffer that is let go of, and page faults when the same pages are next read.

**Test.** `test_ucx_hears_when_an_address_stops_meaning_its_pages` in `tests/handoffs/test_memory_after_faults.py`. There was no RDMA card, so no stale page was seen to be sent, and other libraries' hooks were not tried.

**Attacked.** A tester dropped one of two arrays of a value, and every other one of 2,000 small arrays, and the rest stayed right. All four cases of the test fail without the fix. It had no RDMA card either.
