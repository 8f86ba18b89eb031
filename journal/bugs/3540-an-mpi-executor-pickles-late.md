# Bug 3540: a value is freed while its handle waits in mpi4py's executor

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a handle is dropped just after mpi4py's `MPIPoolExecutor.submit` has taken it. Its value is freed, and the future raises `HandleDropped`. Drop it after the result. It passes if the handle is dropped after the result.

**Promise.** A handle keeps its value from the moment that an executor's `submit` has taken it. The guide names only `concurrent.futures`, of whose `Executor` this is a subclass. Bug 784 made its results safe.

**Cause.** It pickles on a thread of its own. `_queues._tasks_of` knows only the thread of `ProcessPoolExecutor`, so the handle gets no spare.

**Fix.** The rule for queues now covers that executor's thread.

**Test.** `test_an_argument_may_be_dropped_once_an_mpi_executor_has_it` in `tests/pools/test_queues.py`.
