"""Handles that wait in a queue, inside a subclass of NumPy's array."""

import multiprocessing

import numpy as np

from support import MB


def test_a_queue_holds_the_handles_in_a_record_array(start, connect):
    worker, queue = connect(node := start(2).nodes[0]), multiprocessing.Queue()
    tiles = np.recarray(1, [("sst", object)])
    queue.put(bytes(MB))
    tiles["sst"][0] = worker.put(bytes(MB))
    queue.put(tiles)
    worker.close()
    connect(node)
    _, got = [queue.get(timeout=30) for _ in range(2)]
    queue.close()
    queue.join_thread()
    assert got["sst"][0].fetch() == bytes(MB)
