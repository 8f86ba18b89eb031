"""A stopping node with mail for a host that is paused."""

import os
import signal
import time

import pytest

import moorings
from support.faults import paused
from support.open_bugs import must_not_raise

DATA = bytes(1 << 20)


@pytest.mark.slow
def test_a_stop_delivers_its_mail_to_a_host_that_was_paused(start, connect):
    leaving, sleeper, _ = start(3, memory="64MiB").nodes
    sender, receiver = connect(leaving), connect(sleeper)
    with paused(sleeper.pid):
        sender.send(receiver.id, DATA)
        sender.stats()
        os.kill(leaving.pid, signal.SIGTERM)
        deadline = time.monotonic() + 15
        while leaving.running and time.monotonic() < deadline:
            time.sleep(0.1)
    with must_not_raise(moorings.PeerGone, moorings.Timeout):
        receiver.recv(timeout=5)
