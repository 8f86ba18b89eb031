"""A timeout that is longer than a node's own wait for the log is still waited out."""

import time

import pytest

import moorings
from support.faults import paused
from support.open_bugs import begin


@pytest.mark.slow
def test_calls_wait_for_a_leader_for_as_long_as_their_timeout(start, connect):
    cluster = start(2, memory="32MiB")
    address, worker = cluster.nodes[0].address, connect(cluster.nodes[0], "taken")
    worker.publish("step", 1)

    def claim(name, timeout, replace=False):
        with moorings.connect(address, name=name, replace=replace, timeout=timeout) as new:
            return new.name

    def begin_all(timeout):
        return [
            begin(lambda: worker.published(timeout=timeout)),
            begin(claim, "new", timeout),
            begin(claim, "taken", timeout, True),
        ]

    with paused(cluster.arbiter.pid):
        began = time.monotonic()
        unlimited, short, long = map(begin_all, [None, 13, 60])
        for call in unlimited:
            assert isinstance(call.exception(20), moorings.Unavailable)
        for call in short:
            assert isinstance(call.exception(20), moorings.Unavailable)
            assert time.monotonic() - began >= 13
    assert [call.result() for call in long] == [["step"], "new", "taken"]
