# Bug 784: a result of `mpi4py.futures` died with another worker

**How it showed.** A program opened a second worker for a moment, and a result came meanwhile. Closing that worker freed the result's value.

**Found by.** A tester of the clients, by reading.

**Cause.** That of [bug 230](230-pool-results-die-with-another-worker.md). The executor loads results on a thread of its own, which was not known for a pool's.

**Fix.** Its results go to the pools' own worker too.

**Cost.** None.

**Test.** `test_an_executors_result_outlives_a_worker_that_was_open_while_it_came` in `tests/languages/test_mpi.py`.

**Attacked.** A tester saw the test fail without the fix, and pass with it. The rest was only read: the fix knows the reader by the name of a private function in mpi4py 4.1, and a done-callback's loads go to the pools' worker too, as they do in any pool.
