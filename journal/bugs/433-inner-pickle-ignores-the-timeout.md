# Bug 433: a handle in an inner pickle made a call ignore its timeout

**How it showed.** `put(obj, timeout=0.5)` waited for the whole of its node's pause, if `__getstate__` pickled a handle. So did `send`, `dumps` and `publish`.

**Found by.** A tester of the clients.

**Cause.** Such a handle [gets a ticket](058-handle-in-an-inner-pickle.md) while the object is being pickled, and those calls had no timeout.

**Fix.** They share the call's timeout, or one second if that is more.

**Cost.** The timeout starts again once the object is pickled, so a call whose every step is slow can take a few times as long.

**Given up.** With asyncio that wait is on the loop's own thread, so the loop stands still until it ends or times out. `__getstate__` can't be paused, so a fix would have to pickle on another thread, or twice. Both were tried, for `put`.

- On another thread. Nothing shows beforehand which objects need that, so all go there. One whose `__getstate__` reads an SQLite connection could then no longer be put.
- Twice: the wait gives up after a second, and the loop runs before the next try. The test passed. But that hides an exception which has gone through `__getstate__`. An object that set an attribute aside while it pickled was saved without it, and the put returned.

Each is worse than a loop that waits. Nor can the ticket be confirmed after the pickling, since the pickle may have left the process by then.

**Test.** `test_a_call_keeps_its_timeout`, and the expected failure `test_the_loop_runs_while_an_inner_pickle_waits`, in `tests/test_inner_pickles_beside_faults.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. With the node paused, `put`, `dumps`, `send` and `publish` of five inner handles each raised `Timeout` in 1.1 s, and left nothing. A `send` with `timeout=0` of 6,000 inner handles now raises `Timeout` on a healthy cluster, as their tickets take more than the one second.

**Attacked again.** A tester read the two attempts, and did not repeat them. Each changes what a working `__getstate__` sees, so giving up is sound. The argument does not cover the search of the finished pickle, which runs none of the program's code and also holds the loop (bug 853).
