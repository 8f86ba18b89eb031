"""A change that has left this host may have happened, as after a timeout, and is safe to repeat."""

import contextlib
import signal
import threading

import pytest

import moorings
from support import await_empty
from support.faults import paused


@contextlib.contextmanager
def interrupted_beside(node):
    """The call inside waits for this node, is interrupted, and only then is answered."""
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    alarm = threading.Timer(1, signal.raise_signal, [signal.SIGUSR1])
    try:
        with paused(node.pid), pytest.raises(KeyboardInterrupt):
            alarm.start()
            yield
    finally:
        alarm.cancel()
        signal.signal(signal.SIGUSR1, before)


def test_a_cancel_that_is_interrupted_is_safe_to_repeat(start, connect):
    first, second = start(2, carry_limit=1).nodes
    worker = connect(first)
    with worker.put(b"tide") as handle:
        ticket = worker.dumps(handle)
    with interrupted_beside(second):
        worker.cancel(ticket)
    worker.cancel(ticket)
    await_empty(worker)
    with pytest.raises(moorings.HandleExpired):
        worker.loads(ticket)


def test_a_publish_that_is_interrupted_gives_either_object_and_is_safe_to_repeat(cluster, a, b):
    a.publish("state", a.put(b"day 1"))
    with a.put(b"day 2") as new:
        with interrupted_beside(cluster.nodes[0]):
            a.publish("state", new)
        assert b.lookup("state").fetch() in (b"day 1", b"day 2")
        a.publish("state", new)
    assert b.lookup("state").fetch() == b"day 2"
    a.unpublish("state")
    await_empty(a)


def test_an_unpublish_that_is_interrupted_is_safe_to_repeat(cluster, a, b):
    a.publish("state", a.put(b"day 1"))
    with interrupted_beside(cluster.nodes[0]):
        a.unpublish("state")
    with contextlib.suppress(moorings.NotFound):
        assert b.lookup("state").fetch() == b"day 1"
    a.unpublish("state")
    assert b.published() == []
    await_empty(a)


def test_a_take_over_that_is_interrupted_is_safe_to_repeat(cluster, a, b):
    node = cluster.nodes[2]
    with interrupted_beside(node):
        moorings.connect(node.address, name="a", replace=True)
    with moorings.connect(node.address, name="a", replace=True) as heir:
        with pytest.raises(moorings.Refused):
            a.publish("state", 1)
        b.send("a", "hello")
        assert heir.recv(timeout=10).body == "hello"
