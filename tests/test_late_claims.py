"""The write of a take-over that was given up takes no name, however late it is made."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import SETTLE_SECONDS, eventually
from test_old_registry import restore
from test_registry_tampering import Intruder
from test_restore_races import SEAL_BYTES, Gate
from test_unnoticed_rollbacks import WrongAnswer, demand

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


@pytest.mark.parametrize("publishes", [False, True])
def test_a_holder_is_told_of_a_late_write_that_was_tidied_away(scene, publishes):
    holder, delay, node = scene
    node.restart()
    time.sleep(SETTLE_SECONDS)
    # All that the holder's node sees of such a write, if the first member is quicker.
    delay.disk.write({KEY: None})
    if publishes:
        with pytest.raises(moorings.Refused):
            holder.publish("state", 1, timeout=20)
    eventually(lambda: holder.name is None, 5)
    assert is_free(node)


class Severed(Delay):
    """Passes on no answer either, while it is down."""

    def carry(self, source, sink, has_requests):
        if has_requests:
            return super().carry(source, sink, has_requests)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if not (self.is_down and self.reached.is_set()):
                    sink.sendall(data)


@pytest.fixture
def severed(start, connect, etcd):
    """As `scene`, with the holder's node too."""
    with contextlib.closing(Severed(Intruder(etcd))) as delay:
        cluster = start(1, registry=delay.disk.url)
        yield connect(cluster.nodes[0], "member"), delay, delay.add_node(cluster), cluster.nodes[0]


def test_a_holder_that_publishes_keeps_its_name_through_a_take_over_that_was_given_up(severed):
    holder, delay, node, _ = severed
    delay.is_down = True
    give_up_a_take_over(delay, node)
    delay.deliver()
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(holder.publish, "state", 1, timeout=30)
        time.sleep(4)
        assert not publishing.done()
        delay.is_down = False
        publishing.result()
    assert holder.name == "member" and not is_free(node)


def test_a_holder_whose_publish_a_reader_fences_off_is_told(severed, connect):
    holder, delay, node, home = severed
    holder.publish("state", 0, timeout=20)
    delay.is_down = True
    give_up_a_take_over(delay, node)
    delay.deliver()
    with ThreadPoolExecutor() as pool:
        publishing, reader = pool.submit(holder.publish, "state", 1, timeout=30), connect(home)
        eventually(lambda: reader.lookup("state", timeout=20) == 0 and publishing.done())
        with pytest.raises(moorings.Refused):
            publishing.result()
    eventually(lambda: holder.name is None, 5)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 921")
def test_a_holder_that_is_read_keeps_its_name_through_a_take_over_that_was_given_up(
    severed, connect
):
    holder, delay, node, home = severed
    holder.publish("state", 0, timeout=20)
    delay.is_down = True
    give_up_a_take_over(delay, node)
    delay.deliver()
    with ThreadPoolExecutor() as pool:
        publishing, reader = pool.submit(holder.publish, "state", 1, timeout=30), connect(home)
        until = time.monotonic() + 4
        while not publishing.done() and time.monotonic() < until:
            assert reader.lookup("state", timeout=20) == 0
        delay.is_down = False
        try:
            publishing.result()
        except moorings.Refused as refusal:
            demand(False, refusal)
    assert holder.name == "member" and not is_free(node)


def test_a_holder_that_is_refused_is_told_and_is_not_given_the_name_back(severed, connect):
    holder, delay, node, home = severed
    with ThreadPoolExecutor() as pool:
        # After the restart their node goes round all these names, which takes 24 s.
        for number in range(60):
            connect(home, f"other-{number}")
        node.restart()
        delay.is_down = True
        taking = pool.submit(moorings.connect, node.address, name="member", replace=True)
        assert delay.reached.wait(20)
        delay.deliver()
        with pytest.raises(moorings.Refused):
            holder.publish("state", 1, timeout=20)
        eventually(lambda: holder.name is None)
        with pytest.raises(moorings.Unavailable):
            taking.result()
        delay.is_down = False
        eventually(lambda: KEY not in delay.disk.read(), 5)
        assert is_free(node)


STILL_OPEN = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 861")


@pytest.mark.parametrize("end", ["closed", "replaced", pytest.param("killed", marks=STILL_OPEN)])
def test_an_earlier_holders_record_that_is_put_back_costs_no_name(start, connect, etcd, end):
    disk = Intruder(etcd)
    home, other = start(2, registry=disk.url).nodes
    earlier = connect(other, "member")
    record = disk.read()[KEY]
    if end == "closed":
        earlier.close()
    elif end == "killed":
        other.restart()
    if end != "replaced":
        eventually(lambda: KEY not in disk.read())
    holder = moorings.connect(home.address, name="member", replace=True)
    with holder:
        if end == "replaced":
            earlier.close()
        time.sleep(SETTLE_SECONDS)
        disk.write({KEY: record})
        with pytest.raises(moorings.Error):
            holder.publish("state", 1, timeout=3)
        restore(home)
        demand(holder.name == "member", "an old record has cost the holder its name")
        holder.publish("state", 2, timeout=20)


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


class Stop(Gate):
    """Holds up the requests about the name, from when its holder has heard that it was replaced."""

    def __init__(self, disk, holder):
        self.holder = holder
        super().__init__(disk)

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if has_requests and KEY.encode() in data:
                    time.sleep(0.2)
                    if self.holder.name is None:
                        self.reached.set()
                        self.opened.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
