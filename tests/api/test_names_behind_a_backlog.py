"""Others' unread messages don't hide a vacant name's last holder."""

import pytest

import moorings


def test_a_restarted_workers_result_is_received_by_name_behind_a_backlog(cluster, connect, a, b, c):
    a.send("b", "task")
    b.recv(timeout=10)
    b.close()
    with pytest.raises(moorings.PeerGone):
        a.recv(sender=b.id, timeout=10)
    for _ in range(500):
        c.send(a.id, bytes(10_000))
    c.flush()
    with connect(cluster.nodes[1], "b") as restarted:
        restarted.send(a.id, "result")
        restarted.flush()
    a.watch(restarted.id).result(10)
    assert a.recv(sender="b", timeout=10).body == "result"
