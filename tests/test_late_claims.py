"""The write of a take-over that was given up takes no name, however late it is made."""

import contextlib
import socket
import threading
import time

import pytest

import moorings
from support import SETTLE_SECONDS, eventually
from test_registry_tampering import Intruder
from test_restore_races import SEAL_BYTES, Gate
from test_unnoticed_rollbacks import demand

pytestmark = pytest.mark.slow

KEY = "names/member"


class Delay(Gate):
    """Holds up the first swap of the name, and delivers it even if its sender has hung up."""

    def __init__(self, disk):
        super().__init__(disk)
        self.delivered, self.is_down = threading.Event(), False

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                # Its comparison, and its put.
                if has_requests and data.count(KEY.encode()) == 2 and not self.reached.is_set():
                    self.reached.set()
                    self.opened.wait()
                    sink.sendall(data)
                    time.sleep(SETTLE_SECONDS)
                    self.delivered.set()
                elif has_requests and self.is_down and self.reached.is_set():
                    break
                else:
                    sink.sendall(data)
        for end in (source, sink) if has_requests else ():
            with contextlib.suppress(OSError), end:
                end.shutdown(socket.SHUT_RDWR)

    def deliver(self):
        self.opened.set()
        assert self.delivered.wait(20)


class Deaf(Gate):
    """Passes every request on, but no answer to the first two swaps of the name."""

    def __init__(self, disk):
        super().__init__(disk)
        self.unanswered = set()

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if has_requests and data.count(KEY.encode()) == 2 and len(self.unanswered) < 2:
                    self.unanswered.add(sink)
                if source not in self.unanswered:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def scene(start, connect, etcd):
    """Gives the name's holder, the way to the registry of a second node, and that node."""
    disk = Intruder(etcd)
    with contextlib.closing(Delay(disk)) as delay:
        cluster = start(1, registry=disk.url)
        yield connect(cluster.nodes[0], "member"), delay, delay.add_node(cluster)


def give_up_a_take_over(delay, node):
    with pytest.raises(moorings.Timeout):
        moorings.connect(node.address, name="member", replace=True, timeout=1)
    assert delay.reached.is_set()


def test_a_write_that_comes_after_its_node_gave_up_takes_nothing(scene):
    holder, delay, node = scene
    before = delay.disk.read()[KEY]
    give_up_a_take_over(delay, node)
    # The node waits a few seconds for the registry's answer.
    with contextlib.suppress(AssertionError):
        eventually(lambda: delay.disk.read()[KEY] != before, 10)
    delay.deliver()
    holder.publish("state", 1, timeout=20)
    with moorings.connect(node.address, name="member", replace=True) as successor:
        successor.publish("state", 2, timeout=20)
        eventually(lambda: holder.name is None)


def test_a_write_that_comes_while_its_node_has_no_registry_is_undone_afterwards(scene):
    holder, delay, node = scene
    delay.is_down = True
    with pytest.raises(moorings.Unavailable):
        moorings.connect(node.address, name="member", replace=True)
    delay.deliver()
    taken = delay.disk.read()[KEY]
    delay.is_down = False
    eventually(lambda: delay.disk.read().get(KEY) != taken)
    holder.publish("state", 1, timeout=20)


def test_two_take_overs_that_overlap_and_are_called_off_take_nothing(start, connect, etcd):
    disk = Intruder(etcd)
    with contextlib.closing(Deaf(disk)) as deaf:
        cluster = start(1, registry=disk.url)
        holder, node = connect(cluster.nodes[0], "member"), deaf.add_node(cluster)
        before = disk.read()[KEY]
        for _ in range(2):
            with pytest.raises(moorings.Timeout):
                moorings.connect(node.address, name="member", replace=True, timeout=1)
        assert len(deaf.unanswered) == 2
        eventually(lambda: disk.read()[KEY].startswith(before[:-SEAL_BYTES] + b" "), 15)
        holder.publish("state", 1, timeout=20)
        connect(node).send("member", "hello", timeout=5)
        assert holder.recv(timeout=5).body == "hello"


def test_a_write_that_outlives_its_node_leaves_the_name_to_its_holder_or_tells_it(scene):
    holder, delay, node = scene
    give_up_a_take_over(delay, node)
    node.restart()
    time.sleep(SETTLE_SECONDS)
    delay.deliver()
    try:
        holder.publish("state", 1, timeout=20)
    except moorings.Refused as refusal:
        time.sleep(SETTLE_SECONDS)
        demand(holder.name is None, refusal)


def is_free(node):
    with contextlib.suppress(moorings.Refused), moorings.connect(node.address, name="member"):
        return True
    return False


def test_a_holder_that_never_publishes_is_told_of_a_write_that_outlives_its_node(scene, connect):
    holder, delay, node = scene
    give_up_a_take_over(delay, node)
    node.restart()
    sender = connect(node)
    sender.send("member", "hello", timeout=10)
    assert holder.recv(timeout=5).body == "hello"
    time.sleep(SETTLE_SECONDS)
    delay.deliver()
    eventually(lambda: holder.name is None)
    # Senders have a second to switch, from when the holder's node has raised the number.
    time.sleep(2)
    with pytest.raises(moorings.PeerGone):
        sender.send("member", "to nobody", timeout=10)
    assert is_free(node)


def test_a_holder_that_is_refused_is_told_and_is_not_given_the_name_back(scene):
    holder, delay, node = scene
    delay.is_down = True
    with pytest.raises(moorings.Unavailable):
        moorings.connect(node.address, name="member", replace=True)
    delay.deliver()
    with pytest.raises(moorings.Refused):
        holder.publish("state", 1, timeout=20)
    eventually(lambda: holder.name is None)
    delay.is_down = False
    eventually(lambda: KEY not in delay.disk.read())
    assert is_free(node)


class DeafToTheSecond(Gate):
    """Holds up the first swap of the name, and passes on the second but not its answer."""

    def __init__(self, disk):
        super().__init__(disk)
        self.swaps, self.unanswered = 0, None

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if has_requests and data.count(KEY.encode()) == 2:
                    self.swaps += 1
                    if self.swaps == 1:
                        self.reached.set()
                        self.opened.wait()
                    elif self.swaps == 2:
                        self.unanswered = sink
                if source is not self.unanswered:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def test_a_name_is_free_once_it_is_given_back_unanswered_and_its_holder_told(start, connect, etcd):
    with contextlib.closing(DeafToTheSecond(Intruder(etcd))) as gate:
        cluster = start(1, registry=gate.disk.url)
        holder, node = connect(cluster.nodes[0], "member"), gate.add_node(cluster)
        give_up_a_take_over(gate, node)
        gate.opened.set()
        eventually(lambda: holder.name is None)
        assert gate.unanswered
        eventually(lambda: is_free(node))
