# Bug 820: a worker with a relative socket lost its node after `chdir`

**How it showed.** After `connect("node.sock")` and `os.chdir`, `workers()` and `stats()` raised `Unavailable`.

**Found by.** A tester of the clients.

**Cause.** The address was kept as it was given, and dialled again. It also goes into pickles, and to Dask's workers.

**Fix.** `connect` makes it absolute. A path that is too long for a socket's address is dialled through `/proc/self/fd`.

**Cost.** `worker.address` is no longer the very text that was given, if that was relative.

**Test.** `test_a_worker_with_a_relative_address_finds_its_node_after_chdir` in `tests/handoffs/test_memory_after_faults.py`.

**Attacked.** A tester saw both cases of the new test fail on the code before the fix. A worker connected by a relative path from a directory whose name had 200 characters, and from one whose name was not UTF-8. After `chdir`, `workers`, `stats`, a pickle, a second `connect` and a spawned pool all worked.
