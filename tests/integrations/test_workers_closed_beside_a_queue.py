"""A worker whose close has returned, while its handle waits in a queue."""

import multiprocessing

import pytest

from support import MB, WrongAnswer, demand, eventually
from support.faults import paused


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3382")
def test_a_worker_is_closed_once_close_has_returned(start, connect):
    worker = connect(node := start(2).nodes[1])
    queue = multiprocessing.Queue()
    queue.put(bytes(MB))
    queue.put(worker.put(bytes(MB)))
    with paused(node.pid):
        worker.close()
        was_alive = worker.alive
    eventually(lambda: not worker.alive, 30)
    for _ in range(2):
        queue.get(timeout=30)
    queue.close()
    queue.join_thread()
    demand(not was_alive, "it was still open")
