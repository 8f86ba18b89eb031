"""A stop waits for as long as its handover advances."""

import os
import signal
import time

import pytest

import moorings
from support import eventually
from support.network import isolated, shell
from support.open_bugs import must_not_raise

pytestmark = pytest.mark.slow
DATA = bytes(1 << 20)


@isolated
def test_a_stop_waits_for_a_host_that_was_full_at_first(start, connect, tmp_path):
    leaver, *others = start(3, memory="64MiB", copies=1).nodes
    writer, fillers = connect(leaver), [connect(node) for node in others]
    writer.publish("days", [writer.put(DATA) for _ in range(48)])
    held = [worker.put(DATA) for worker in fillers for _ in range(63)]
    shell("""
        ip link set lo mtu 1500
        tc qdisc add dev lo root tbf rate 16mbit burst 64k latency 20ms
    """)
    os.kill(leaver.pid, signal.SIGTERM)
    # No setting shortens a stop's 60 s of patience. The copy takes 25 s.
    time.sleep(48)
    held.clear()
    for worker in fillers:
        worker.close()
    eventually(lambda: not leaver.running, 120)
    shell("tc qdisc delete dev lo root")
    with must_not_raise(moorings.ValueLost):
        assert all(day.fetch() == DATA for day in connect(others[0]).lookup("days"))
