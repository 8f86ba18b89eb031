# Bug 6073: threads that write a step's tiles end the writer

**Found by.** A model that tested the clients.

**How it showed.** `moorings_write_field` in an OpenMP loop was refused as soon as two copies overlapped.

**Cause.** Every call of a team's writer took a second caller for a mistake.

**Fix.** Calls that add a tile or a value wait for one another. A begin or an end beside them is still refused.

**Cost.** The copies are made in turn. Their order may differ at each step, and each new order is a new layout for rank 0 and the readers.

**Test.** `test_c_refuses_the_same_and_its_threads_add_to_one_step`, in `tests/streams/test_nothing_is_dropped.py`.
