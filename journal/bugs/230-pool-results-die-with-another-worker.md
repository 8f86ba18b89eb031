# Bug 230: closing an unrelated worker freed a process pool's results

**How it showed.** A program opened and closed a second worker while results arrived. Four of eight then raised `HandleDropped`.

**Found by.** A tester of the clients.

**Cause.** A pickled handle is loaded by the newest worker. A pool loads on a thread of its own, at moments that the program can't choose. It is bug 55 again.

**Fix.** What `multiprocessing.Pool` and `ProcessPoolExecutor` read goes to a worker that the program can't close. They are known by the functions in which they read results.

**Cost.** A process that gets handles from a pool has one more worker, until it exits. Closing the program's own worker no longer frees those results: dropping them does.

**Test.** `test_results_outlive_a_worker_that_was_open_while_they_came` in `tests/pools/test_pools.py`.

**Attacked.** A tester reran the first case, and repeated it with joblib's `loky` and `multiprocessing` backends. Results were then sent, put, published, fetched together and through asyncio, and given back to the pool.
A pool within a pool, and a result after the node had restarted, were tried too. All were right, and nothing was left.
