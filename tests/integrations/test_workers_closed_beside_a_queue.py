"""A worker whose close has returned, while its handle waits in a queue."""

import multiprocessing

import pytest

import moorings
from support import MB, await_empty
from support.faults import paused
from support.open_bugs import begin


@pytest.mark.parametrize("ahead", [0, MB], ids=["being pickled", "waiting"])
def test_a_worker_is_closed_once_close_has_returned(start, connect, ahead):
    other, node = start(2).nodes
    reader, worker = connect(other), connect(node)
    handle, receiving = worker.put(bytes(MB)), begin(worker.recv)
    queue = multiprocessing.Queue()
    queue.cancel_join_thread()
    with paused(node.pid):
        queue.put(bytes(ahead))
        queue.put(handle)
        worker.close()
        assert not worker.alive
        assert isinstance(receiving.exception(10), moorings.Refused)
        with handle, pytest.raises(moorings.HandleDropped):
            handle.fetch()
    queue.get(timeout=30)
    with queue.get(timeout=30) as item:
        assert item.fetch() == bytes(MB)
    queue.close()
    assert reader.watch(worker.id).result(30)
    await_empty(reader)
