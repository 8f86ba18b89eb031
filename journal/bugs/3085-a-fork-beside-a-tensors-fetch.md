# Bug 3085: a child that is forked beside the fetch of a tensor hangs

**Found by.** A model that tested the Python client.

**How it shows.** A program with no threads of its own, which has not imported PyTorch, calls `fetch_async` on a tensor's handle and forks within a second. The child's fetch of a tensor never returns.

**Cause.** The worker's own thread is importing the library. `python/moorings/_forks.py` does not cover that import, and no fork waits for it.

**Fix.** A fork waits for any module that another thread is importing to unpack a value. See [forks](../decisions/a-child-waits-for-no-thread.md).

**Cost.** That fork takes as long as the rest of the import.

**Test.** `test_a_child_that_is_forked_beside_the_fetch_of_a_tensor_can_fetch_one`, in `tests/processes/test_forks_and_exits.py`.
