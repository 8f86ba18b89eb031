# 3382: close returns with the worker still in the cluster

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With a handle in a queue and its node paused, close() returns without closing: alive stays True, another thread's recv is not ended, and new calls wait instead of being Refused; in cf8c3f30 it was closed. A fix caused it (5433e5cf).

**Cause.** `before_close` in `_queues.py` closes only after the handles are passed on, by a thread that it stops waiting for.

**Fix.** That thread first shuts the worker, which is then closed for every other thread. It keeps its handles, and so its name, until the node has let them be passed on.

**Test.** `test_a_worker_is_closed_once_close_has_returned` in `tests/pools/test_queues.py`.
