# Bug 3085: a child that is forked beside the fetch of a tensor hangs

**Found by.** A model that tested the Python client.

**How it shows.** A program with no threads of its own, which has not imported PyTorch, calls `fetch_async` on a tensor's handle and forks within a second. The child's fetch of a tensor never returns.

**Cause.** The worker's own thread is importing the library. `python/moorings/_forks.py` does not cover that import, and no fork waits for it.

**Still open.** No fix has been tried. The suggested rule: one part owns forks and signals, and nothing that a child needs is set up lazily or waits for a thread.

**Test.** `test_a_child_that_is_forked_beside_the_fetch_of_a_tensor_can_fetch_one`, in `tests/api/test_forks_during_calls.py`, is expected to fail.
