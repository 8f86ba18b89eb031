# 3329: close hangs on a paused node

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With a handle waiting in a queue and its node paused, worker.close() still waits after 100 s; in cf8c3f30 it returned after 5 s. A fix caused it (fbcf5dcd).

**Cause.** `before_close` in `python/moorings/_queues.py` connects an heir and passes the handles to it, all with no timeout, before the close's own 5 s begin.

**Fix.** The handles are passed on by a thread, for which `close` waits 5 s. After a longer fault the worker leaves once that is done, so the values stay. A plain timeout would have freed them.

**Test.** `test_close_gives_up_on_a_paused_node_though_a_handle_is_queued` in `tests/pools/test_queues.py`.
