"""Several futures that watch one worker."""

import gc
import queue
import weakref
from concurrent.futures import wait


def test_each_watch_of_a_worker_ends_by_itself(a, b):
    told, kept, cancelled = queue.SimpleQueue(), a.watch(b), a.watch(b)
    a.watch(b).add_done_callback(told.put)
    cancelled.add_done_callback(lambda _: None)
    assert cancelled.cancel() and wait([cancelled], 0).done
    forgotten = weakref.WeakSet([a.watch(b), cancelled])
    del cancelled
    gc.collect()
    assert not forgotten and not kept.done()
    b.close()
    assert kept.result(30) == told.get(timeout=30).result() == a.watch(b.id).result(30) == b.id
