"""Draining a host whose finished worker has sent a put that is not saved yet."""

import concurrent.futures

import moorings
from support import MB, command
from support.open_bugs import begin, must_not_raise

DATA = bytes(24 * MB)


def test_a_drain_lets_a_sent_put_finish(start, connect):
    cluster = start(2, memory="32MiB")
    receiver = connect(cluster.nodes[0])
    # Full backups hold the put up, as a slow network would.
    ballast = receiver.put(DATA)
    host = cluster.add_node()
    with connect(host) as sender:
        sender.send(receiver.id, sender.put_async(DATA))
    drain = begin(lambda: command("drain", node=host))
    concurrent.futures.wait([drain], 3)
    ballast.drop()
    drain.result()
    with must_not_raise(moorings.NotSaved):
        assert receiver.recv(timeout=10).body.fetch() == DATA
