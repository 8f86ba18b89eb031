"""Closing a worker whose node is paused, while its handle waits in a queue."""

import multiprocessing
import threading

from support import MB, demand
from support.faults import paused


def test_close_gives_up_on_a_paused_node_though_a_handle_is_queued(start, connect):
    worker = connect(node := start(2).nodes[1])
    queue = multiprocessing.Queue()
    queue.put(bytes(MB))
    queue.put(worker.put(bytes(MB)))
    with paused(node.pid):
        (closing := threading.Thread(target=worker.close)).start()
        closing.join(18)
        has_hung = closing.is_alive()
    closing.join()
    for _ in range(2):
        queue.get(timeout=30)
    queue.close()
    queue.join_thread()
    demand(not has_hung, "close still waits")
