# 4022: a pool hangs once the handle in its `initargs` is dropped

**Found by** a model that tested the clients and connectors.

**How it showed.** With no fault, a `Pool` that spawns is given a handle in `initargs`, and has `maxtasksperchild`. The program drops its handle. When the first child is replaced, the pool's thread dies of `HandleDropped`. `map` then waits for good, and so does `terminate`. It passes if the handle is kept.

An executor with `max_tasks_per_child` hangs in the same way. So does a pool whose handle is kept, once its node has restarted: the thread dies of `Expelled`.

**Promise.** The guide says that a handle keeps its value alive from the moment that a pool or an executor has taken it.

**Cause.** The pool pickles `initargs` again for each child, on its `_handle_workers` thread. `_waiting.py` looks only at tasks and queued items, and does not count that thread as a pickler, so the handle gets no spare.

**Open.**

**Test.** `test_a_pool_holds_its_initializers_argument_for_later_children` in `tests/integrations/test_arguments_of_initializers.py`, an expected failure.
