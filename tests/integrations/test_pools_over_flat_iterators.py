"""Bug 3702: a pool misses the handles in a flat iterator."""

import multiprocessing
import operator
import threading
import time

import numpy as np

import moorings
from support import await_empty, demand


def test_handles_may_be_dropped_once_a_pool_has_their_flat_iterator(start, connect):
    worker, go = connect(start(2).nodes[0]), threading.Event()

    class SlowToSend:
        def __reduce__(self):
            go.wait(10)
            return int, ()

    tiles = np.empty((2, 2), object)
    for place in np.ndindex(2, 2):
        tiles[place] = worker.put(np.ones(50_000))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply_async(abs, (SlowToSend(),))
        result = pool.map_async(operator.itemgetter(0), tiles.flat)
        for tile in tiles.flat:
            tile.drop()
        time.sleep(1)
        go.set()
        try:
            assert result.get(15) == [1] * 4
        except moorings.HandleDropped as error:
            demand(False, repr(error))
    await_empty(worker)
