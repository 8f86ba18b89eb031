# Bug 3081: reading a container's future late aborts the process

**Found by.** A model that tested the Python client.

**How it showed.** The future of a container's put was sent, and its handle came back before `result()` was called. After one of the two was dropped, a fetch of the other aborted the process.

**Cause.** The put's ending overwrote the nest's entry that the arrival had made, so two handles had one user between them.

**Fix.** A put joins an entry that is there, as an arrival does.

**Test.** `test_a_container_that_comes_back_before_its_future_is_read_keeps_its_nest`, in `tests/puts/test_puts.py`.
