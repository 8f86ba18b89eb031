"""A name that was vacant means its new holder."""

import time

from support import demand


def test_recv_by_name_passes_over_a_dead_holder_once_the_name_is_taken(cluster, connect, a, b):
    for step in range(2):
        b.send(a.id, step)
    b.flush()
    b.close()
    a.watch(b.id).result(10)
    assert a.recv(sender="b", timeout=10).body == 0
    restarted = connect(cluster.nodes[2], "b")
    restarted.send(a.id, 0)
    restarted.flush()
    time.sleep(1.5)
    message = a.recv(sender="b", timeout=10)
    demand(message.sender == restarted.id, message)
