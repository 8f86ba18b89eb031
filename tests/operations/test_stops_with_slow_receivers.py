"""A stopping node whose mail is taken slowly."""

import os
import signal
import time

import pytest


@pytest.mark.slow
def test_a_stop_waits_while_its_mail_is_being_taken(start, connect):
    cluster = start(2, memory="512MiB")
    sender, small = connect(leaving := cluster.nodes[0]), cluster.add_node(memory="16MiB")
    receivers = [connect(small) for _ in range(10)] * 9
    for receiver in receivers:
        sender.send(receiver.id, bytes(1 << 20))
    os.kill(leaving.pid, signal.SIGTERM)
    for receiver in receivers:
        receiver.recv(timeout=10)
        time.sleep(1 if leaving.running else 0)
