"""A restore undoes nothing that was done before it or beside it, and a replaced worker stays so."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import moorings
from faults import Etcd, paused
from network import SWITCH, Hosts, isolated
from support import MOORINGS, SETTLE_SECONDS, command, eventually
from test_old_registry import go_back, listed, restore, stalls
from test_registry_tampering import SEAL_BYTES, Intruder

pytestmark = pytest.mark.slow


class Gate:
    """A way to etcd on which one request can be held up."""

    def __init__(self, disk, also=(), host="127.0.0.1"):
        """Requests with the keys `also` wait behind that one."""
        self.disk, self.awaited, self.also = disk, [], also
        self.reached, self.opened = threading.Event(), threading.Event()
        self.listener = socket.create_server((host, 0))
        self.url = f"etcd://{host}:{self.listener.getsockname()[1]}{disk.prefix}"
        threading.Thread(target=self.serve, daemon=True).start()

    def add_node(self, cluster):
        cluster.registry = self.url
        return cluster.add_node()

    @contextlib.contextmanager
    def holding(self, *keys):
        """Lets requests with these keys pass in this order, and holds up the last."""
        self.awaited = [key.encode() for key in keys]
        try:
            yield self.reached
        finally:
            self.opened.set()

    def move_to(self, *keys):
        """Lets go of what it is holding, and holds up the last of these keys instead."""
        opened, self.reached, self.opened = self.opened, threading.Event(), threading.Event()
        self.awaited, self.also = [key.encode() for key in keys], keys[-1:]
        opened.set()
        return self.reached

    def close(self):
        with self.listener:
            self.listener.shutdown(socket.SHUT_RDWR)

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                near = self.listener.accept()[0]
                far = socket.create_connection(tuple(self.disk.etcd.split(":")))
                for ends in (near, far, True), (far, near, False):
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if has_requests and any(key in data for key in self.awaited[:1]):
                    del self.awaited[:1]
                    if not self.awaited:
                        self.reached.set()
                        self.opened.wait()
                if self.reached.is_set() and any(key.encode() in data for key in self.also):
                    self.opened.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def disk(etcd):
    return Intruder(etcd)


@pytest.fixture
def gate(disk):
    with contextlib.closing(Gate(disk)) as gate:
        yield gate


def take_over(node):
    return moorings.connect(node.address, name="member", replace=True)


def test_a_worker_that_is_replaced_during_a_restore_stays_replaced(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    first, second = cluster.nodes
    slow, old = gate.add_node(cluster), connect(first, "member")
    with ThreadPoolExecutor() as pool, gate.holding("unsettled") as reached:
        pool.submit(command, "restore", node=slow, check=False)
        assert reached.wait(20)
        with take_over(second) as new:
            new.publish("state", "the successor's")
        eventually(lambda: "names/member" not in disk.read())
    assert "names/member" not in disk.read()
    with pytest.raises(moorings.Refused):
        old.publish("state", "stale")


def test_a_replaced_worker_cannot_publish_though_its_record_comes_back(start, connect, disk):
    first, second = start(2, registry=disk.url).nodes
    old, backup = connect(first, "member"), disk.read()
    with take_over(second):
        eventually(lambda: old.name is None)
        disk.write({"names/member": backup["names/member"]})
        with pytest.raises(moorings.Refused):
            old.publish("state", "stale")


@pytest.mark.parametrize("successor", ["stays", "has left"])
def test_a_worker_that_was_replaced_while_its_host_slept_stays_replaced(
    start, connect, disk, successor
):
    cluster = start(3, registry=disk.url)
    slow, home, _ = sorted(cluster.nodes, key=lambda node: int(node.id[1:]))
    old, reader = connect(slow, "member"), connect(home)
    with contextlib.ExitStack() as stack:
        with paused(slow.pid):
            # The announcement then waits for a view that the registry loses.
            cluster.add_node()
            eventually(lambda: len(reader.stats()["hosts"]) == 4)
            new = stack.enter_context(take_over(home))
            if successor == "has left":
                new.close()
            disk.empty()
        restore(home)
        if successor == "stays":
            assert disk.read()["names/member"][:-SEAL_BYTES].decode() in new.id
            new.publish("state", "the successor's", timeout=20)
        else:
            assert "names/member" not in disk.read()
        with pytest.raises(moorings.Refused):
            old.publish("state", "stale", timeout=20)


def test_a_worker_learns_that_it_was_replaced_though_its_successors_node_has_gone(start, connect):
    cluster = start(3)
    slow, home, node = cluster.nodes
    old, bystander, reader = connect(slow, "member"), connect(slow, "other"), connect(home)
    with paused(slow.pid):
        # The announcement then waits for a view, and the next one has expelled its sender.
        cluster.add_node()
        eventually(lambda: len(reader.stats()["hosts"]) == 4)
        with take_over(node):
            node.restart()
    eventually(lambda: old.name is None)
    assert bystander.name == "other"


def test_a_worker_learns_that_it_was_replaced_on_a_host_that_came_and_went(start, connect):
    cluster = start(2)
    slow, home = cluster.nodes
    old, bystander, reader = connect(slow, "member"), connect(slow, "other"), connect(home)
    with paused(slow.pid):
        node = cluster.add_node()
        gone = node.id
        with take_over(node):
            node.restart()
        eventually(lambda: gone not in reader.stats()["hosts"])
    eventually(lambda: old.name is None)
    assert bystander.name == "other"


def test_a_restore_puts_back_a_deleted_name_that_nobody_can_have_taken(start, connect, disk):
    home, node = start(2, registry=disk.url).nodes
    holder = connect(node, "member")
    disk.write({"names/member": None})
    restore(home)
    holder.publish("state", 1, timeout=20)


@pytest.mark.parametrize("view", ["forged", "old"])
def test_a_restore_mends_a_name_and_the_view_together(start, connect, disk, view):
    cluster = start(2, registry=disk.url)
    old = disk.read()["view"]
    holder = connect(cluster.add_node(), "member")
    disk.write({"names/member": b"garbage", "view": old if view == "old" else b"garbage"})
    eventually(lambda: all(stalls(node) for node in cluster.nodes))
    restore(cluster.nodes[0])
    holder.publish("state", 1, timeout=20)


class LateView(Gate):
    """Holds up the second half of the first read that shows a view without the seal `known`."""

    known = None

    def carry(self, source, sink, has_requests):
        if has_requests:
            return super().carry(source, sink, has_requests)
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                if self.known and b"/view" in data and self.known not in data:
                    self.known, self.awaited = None, [b"leases/"]
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def test_one_restore_is_enough_though_a_read_of_a_lost_view_is_on_its_way(start, connect, disk):
    with contextlib.closing(LateView(disk, also=["leases/"])) as gate:
        cluster = start(1, registry=gate.url)
        cluster.registry = disk.url
        home, leaver = cluster.add_node(), cluster.add_node()
        worker = connect(home)
        worker.publish("state", 1)
        # The slow host is the first member, so it writes the view, and reads it first.
        with gate.holding() as reached:
            gate.known = disk.read()["view"][-SEAL_BYTES:]
            with subprocess.Popen([MOORINGS, "drain", "--node", leaver.address]) as drain:
                is_reached = reached.wait(20)
                disk.empty()
                drain.kill()
            assert is_reached
            # Or it would ask for the same view again.
            gone = leaver.id
            leaver.kill()
            restore(home, without=[gone])
        for lease in [f"leases/{node.id}" for node in cluster.nodes[:2]] * 2:
            before = disk.read()[lease]
            eventually(lambda lease=lease, before=before: disk.read()[lease] != before)
        worker.publish("state", 2, timeout=20)


def test_a_restore_gives_no_name_to_a_connect_that_is_waiting_for_it(start, connect, disk):
    nodes = sorted(start(2, registry=disk.url).nodes, key=lambda node: int(node.id[1:]))
    holder = connect(nodes[1], "member")
    disk.empty()
    eventually(lambda: all(stalls(node) for node in nodes))
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(connect, nodes[0], "member")
        eventually(lambda: waiting.done() or holder.stats()["workers"] == 2)
        restore(nodes[1])
    assert isinstance(waiting.exception(), (moorings.Refused, moorings.Unavailable))
    holder.publish("state", "the holder's", timeout=20)


def test_a_restore_needs_no_clock_to_keep_the_numbers_of_claims_rising(start, connect, disk):
    home, _, node = start(3, registry=disk.url).nodes
    connect(node, "member")
    gone, before = node.id, int(disk.read()["claims"][:-SEAL_BYTES])
    node.kill()
    disk.empty()
    restore(home, without=[gone])
    assert int(disk.read()["claims"][:-SEAL_BYTES]) >= before


def test_a_restore_that_was_held_up_writes_nothing_after_a_later_one(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    home, key = cluster.nodes[0], "published/state"
    slow, worker = gate.add_node(cluster), connect(home)
    worker.publish("state", 1)
    # The intent, the commit and the removal of the note.
    eventually(
        lambda: disk.call("range", key=(disk.prefix + key).encode())["kvs"][0]["version"] == "3"
    )
    disk.write({key: None})
    # A swap reads its key first, so this holds up the write itself.
    with ThreadPoolExecutor() as pool, gate.holding(key, key) as reached:
        first = pool.submit(command, "restore", node=slow, check=False)
        assert reached.wait(20)
        restore(home)
        assert worker.unpublish("state")
        eventually(lambda: key not in disk.read())
    assert worker.published(timeout=10) == []
    assert first.result().returncode != 0


def test_a_keeper_that_was_replaced_in_its_sleep_brings_back_no_name(start, connect, disk):
    cluster = start(3, registry=disk.url)
    home = cluster.nodes[0]
    worker = connect(home)
    worker.publish("state", 1)
    (body,) = listed(home)
    slow = next(n for n in cluster.nodes[1:] if n.id in (body["owner"], *body["backups"]))
    with paused(slow.pid):
        # The end of the ticket then waits for a view that the registry loses.
        cluster.add_node()
        eventually(lambda: len(worker.stats()["hosts"]) == 4)
        assert worker.unpublish("state", timeout=20)
        eventually(lambda: "published/state" not in disk.read(), 20)
        disk.empty()
    restore(home)
    assert worker.published(timeout=20) == []


def test_losing_only_the_moment_of_an_unpublish_brings_back_no_name(start, connect, disk):
    home, _ = start(2, registry=disk.url).nodes
    worker, lease = connect(home), f"leases/{home.id}"
    worker.publish("state", 1)
    eventually(
        lambda: (
            disk.call("range", key=f"{disk.prefix}published/state".encode())["kvs"][0]["version"]
            == "3"
        )
    )
    backup = disk.read()
    assert worker.unpublish("state")
    eventually(lambda: "published/state" not in disk.read())
    disk.write({key: backup[key] for key in (lease, "published/state")})
    eventually(lambda: stalls(home))
    restore(home)
    assert worker.published(timeout=20) == []


def test_a_lookup_that_straddles_a_restore_does_not_call_a_name_unknown(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    home, key = cluster.nodes[0], "published/state"
    reader = connect(gate.add_node(cluster))
    connect(home).publish("state", 1)
    with ThreadPoolExecutor() as pool, gate.holding(key, key, "leases/") as reached:
        disk.empty()
        found = pool.submit(reader.lookup, "state")
        # A node that has stalled already reads nothing.
        reached.wait(1)
        restore(home)
    assert isinstance(found.exception(), moorings.Unavailable) or found.result() == 1


def test_a_host_that_is_left_out_of_a_restore_keeps_no_name(start, connect, disk):
    home, _, node = start(3, registry=disk.url).nodes
    with moorings.connect(node.address, name="member"):
        backup, gone = disk.read(), node.id
    eventually(lambda: "names/member" not in disk.read())
    holder = connect(home, "member")
    node.kill()
    go_back(disk, backup)
    restore(home, without=[gone])
    holder.publish("state", 1, timeout=20)


def test_an_expelled_publisher_is_not_told_that_its_name_was_taken(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    slow = gate.add_node(cluster)
    worker, lease = connect(slow, "member"), f"leases/{slow.id}"
    with ThreadPoolExecutor() as pool, gate.holding("names/member") as reached:
        publishing = pool.submit(worker.publish, "state", 1)
        assert reached.wait(20)
        backup = disk.read()
        command("expel", slow.id, node=cluster.nodes[0])
        eventually(lambda: "names/member" not in disk.read())
        # The lease is cleared away a moment later, which this puts off.
        disk.write({lease: backup[lease]})
    assert isinstance(publishing.exception(), moorings.Expelled)


def in_order(cluster):
    return sorted(cluster.nodes, key=lambda node: int(node.id[1:]))


def publish_on(keeper, connect):
    connect(keeper).publish("state", 1)
    assert [body["owner"] for body in listed(keeper)] == [keeper.id]


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_a_name_that_was_unpublished_without_its_keeper_stays_so(start, connect, disk, damage):
    home, keeper, node = in_order(start(3, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    backup, gone = disk.read() if damage == "old" else {}, node.id
    with paused(keeper.pid):
        command("expel", keeper.id, node=home)
        assert connect(node).unpublish("state", timeout=20)
        node.kill()
        go_back(disk, backup)
        restore(home, without=[gone])
    node.restart()
    assert connect(home).published(timeout=30) == []
    eventually(lambda: listed(home) == [], 30)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 305")
def test_an_unpublish_outlives_the_registry_and_all_who_heard_of_it(start, connect, disk):
    keeper, node = in_order(start(2, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    gone = node.id
    with paused(keeper.pid):
        command("expel", keeper.id, node=node)
        assert connect(node).unpublish("state", timeout=20)
        node.kill()
        disk.empty()
    restore(keeper, without=[gone])
    node.restart()
    with pytest.raises((moorings.NotFound, moorings.Unavailable)):
        connect(keeper).lookup("state", timeout=20)


# Each change writes its intent, its commit and the removal of its note. A publish came first.
REMOVAL_COMMITTED = 5


def writes(disk, name="state"):
    found = disk.call("range", key=f"{disk.prefix}published/{name}".encode())
    return int(found["kvs"][0]["version"])


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_an_unpublish_that_straddles_a_restore_is_made(start, connect, disk, gate, damage):
    cluster = start(2, registry=disk.url)
    home, worker = cluster.nodes[0], connect(gate.add_node(cluster))
    connect(home).publish("state", 1)
    backup = disk.read() if damage == "old" else {}
    # Its node's renewal is held up.
    keys = *["published/state"] * 3, "leases/"
    with ThreadPoolExecutor() as pool, gate.holding(*keys) as reached:
        unpublishing = pool.submit(worker.unpublish, "state", timeout=30)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == REMOVAL_COMMITTED)
        go_back(disk, backup)
        restore(home)
        gate.opened.set()
    assert unpublishing.result()
    assert worker.published(timeout=20) == []
    eventually(lambda: listed(home) == [], 30)


def test_an_unpublish_outlives_an_edition_that_a_restore_discarded(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    home, worker = cluster.nodes[0], connect(gate.add_node(cluster))
    connect(home).publish("state", "day 1")
    # The node then has its group, so the view stays.
    worker.publish("other", 0)
    worker.unpublish("other")
    # Day 2 is confirmed, and day 1 is left to a sweep.
    with ThreadPoolExecutor() as pool, gate.holding(*["published/state"] * 6) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=30)
        assert reached.wait(20)
        disk.empty()
        restore(home)
        gate.opened.set()
    publishing.result()
    assert worker.unpublish("state", timeout=20)
    disk.empty()
    restore(home)
    assert worker.published(timeout=20) == []


def look_up(worker):
    with contextlib.suppress(moorings.NotFound):
        return worker.lookup("state")


@pytest.fixture
def unswept(start, connect, disk, gate):
    """A worker that has published, and one behind the gate, whose commit no sweep ends for 4 s."""
    cluster = start(2, registry=disk.url, expel_after=600)
    other = connect(in_order(cluster)[0])
    other.publish("state", "day 1")
    worker = connect(gate.add_node(cluster))
    assert worker.lookup("state", timeout=20) == "day 1"
    return other, worker


@contextlib.contextmanager
def unpublishing_across_a_restore(disk, gate, other, worker, meanwhile=lambda: None):
    """The removal is lost before its node has told the members of it."""
    gate.also = ["leases/"]
    with ThreadPoolExecutor() as pool, gate.holding(*["published/state"] * 5, "leases/") as reached:
        unpublishing = pool.submit(worker.unpublish, "state", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == REMOVAL_COMMITTED)
        meanwhile()
        disk.empty()
        restore(other)
        yield
    assert unpublishing.result()


@pytest.mark.parametrize("call", ["lookup", "published", "unpublish"])
def test_a_removal_that_was_seen_outlives_a_restore(unswept, disk, gate, call):
    other, worker = unswept

    def see():
        calls = {"lookup": partial(look_up, other), "published": other.published}
        assert not calls.get(call, partial(other.unpublish, "state"))()

    with unpublishing_across_a_restore(disk, gate, other, worker, see):
        if look_up(other):
            pytest.fail("the name is back")


@pytest.mark.parametrize("name", ["state", "new"])
@pytest.mark.parametrize("damage", ["old", "empty"])
def test_an_edition_that_was_seen_outlives_a_restore(unswept, disk, gate, name, damage):
    other, worker = unswept
    eventually(lambda: writes(disk) == 3)
    backup, gate.also = disk.read() if damage == "old" else {}, ["leases/"]
    # It is committed, and its node's renewal is held up.
    keys = *[f"published/{name}"] * 5, "leases/"
    with ThreadPoolExecutor() as pool, gate.holding(*keys) as reached:
        publishing = pool.submit(worker.publish, name, "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: look_up(other) == "day 2" or "new" in other.published())
        go_back(disk, backup)
        restore(other)
        assert other.lookup(name) == "day 2"
    publishing.result()
    assert other.lookup(name) == "day 2"


@pytest.mark.parametrize("name", ["state", "new"])
def test_an_unpublish_outlives_an_edition_that_was_confirmed_too_late(unswept, disk, gate, name):
    other, worker = unswept
    gate.also, keys = ["leases/"], [*[f"published/{name}"] * 5, "leases/"]
    with ThreadPoolExecutor() as pool, gate.holding(*keys) as reached:
        publishing = pool.submit(worker.publish, name, "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk, name) == {"state": 5, "new": 2}[name])
        disk.empty()
        restore(other)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    other.unpublish(name, timeout=20)
    disk.empty()
    restore(other)
    assert name not in other.published(timeout=20)


def test_a_publish_that_a_restore_undid_stays_undone_after_another(unswept, disk, gate):
    other, worker = unswept
    gate.also, keys = ["leases/"], [*["published/state"] * 5, "leases/"]
    with ThreadPoolExecutor() as pool, gate.holding(*keys) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 5)
        disk.empty()
        restore(other)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    before = other.lookup("state", timeout=20)
    disk.empty()
    restore(other)
    if other.lookup("state", timeout=20) != before:
        pytest.fail("the failed call has taken effect")


def test_of_two_unpublishes_around_a_restore_one_says_that_it_removed_it(unswept, disk, gate):
    other, worker = unswept
    with pytest.raises(moorings.Unavailable, match="may or may not"):
        with unpublishing_across_a_restore(disk, gate, other, worker):
            assert other.unpublish("state", timeout=20)
    assert look_up(other) is None


def test_an_unpublish_that_straddles_a_restore_takes_effect_once(unswept, disk, gate):
    other, worker = unswept
    with unpublishing_across_a_restore(disk, gate, other, worker):
        # The commit of its second try.
        assert gate.move_to(*["published/state"] * 6).wait(20)
        other.publish("state", "day 2", timeout=20)
    if look_up(other) != "day 2":
        pytest.fail("it has removed day 2 as well")


def test_an_unpublish_that_straddles_two_restores_says_that_it_removed_it(unswept, disk, gate):
    other, worker = unswept
    with unpublishing_across_a_restore(disk, gate, other, worker):
        assert gate.move_to(*["published/state"] * 6).wait(20)
        restore(other)
    assert look_up(other) is None


def test_a_publish_that_straddles_two_restores_outlives_a_third(unswept, disk, gate):
    other, worker = unswept
    gate.also = ["published/state"]
    # Day 2 is saved, and its commit is held up.
    with ThreadPoolExecutor() as pool, gate.holding(*["published/state"] * 4) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        backup = disk.read()
        disk.empty()
        restore(other)
        assert other.unpublish("state", timeout=20)
        go_back(disk, backup)
        restore(other)
    publishing.result()
    assert look_up(other) == "day 2"
    restore(other)
    if look_up(other) != "day 2":
        pytest.fail("the restore has removed it")


def test_an_unpublished_name_stays_so_though_its_keeper_dies(start, connect, disk):
    home, keeper = in_order(start(2, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    worker, backup = connect(home), disk.read()
    assert worker.unpublish("state")
    keeper.restart()
    eventually(lambda: worker.published(timeout=20) == [] and keeper.id in worker.stats()["hosts"])
    go_back(disk, backup)
    restore(home)
    assert worker.published(timeout=20) == []


def test_a_name_whose_object_is_lost_is_still_known_after_a_restore(start, connect, disk):
    home, keeper = in_order(start(2, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    worker = connect(home)
    keeper.restart()
    with pytest.raises(moorings.ValueLost):
        worker.lookup("state", timeout=20)
    disk.empty()
    restore(home)
    with pytest.raises(moorings.ValueLost):
        worker.lookup("state")


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_a_name_that_is_lost_with_the_registry_is_still_known(start, connect, disk, damage):
    home, keeper = in_order(start(2, registry=disk.url, copies=1))
    worker, gone = connect(home), keeper.id
    worker.publish("state", 0)
    backup = disk.read() if damage == "old" else {}
    connect(keeper).publish("state", 1)
    eventually(lambda: [body["owner"] for body in listed(home)] == [gone])
    keeper.kill()
    go_back(disk, backup)
    restore(home, without=[gone])
    keeper.restart()
    with pytest.raises(moorings.ValueLost):
        worker.lookup("state", timeout=20)
    assert worker.unpublish("state")
    disk.empty()
    restore(home)
    assert worker.published(timeout=20) == []


def test_a_lost_name_is_known_after_a_restore_to_hosts_that_joined_later(start, connect, disk):
    cluster = start(1, registry=disk.url, copies=1)
    (node,) = cluster.nodes
    publish_on(node, connect)
    node.restart()
    worker = connect(node)
    with pytest.raises(moorings.ValueLost):
        worker.lookup("state", timeout=20)
    time.sleep(SETTLE_SECONDS)
    disk.empty()
    restore(node)
    with pytest.raises(moorings.ValueLost):
        worker.lookup("state", timeout=20)


@pytest.mark.parametrize("is_published_anew", [False, True])
def test_a_backup_with_an_earlier_lost_edition_undoes_no_unpublish(
    start, connect, disk, is_published_anew
):
    home, keeper = in_order(start(2, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    eventually(lambda: writes(disk) == 3)
    worker, backup = connect(home), disk.read()
    worker.publish("state", 2)
    eventually(lambda: writes(disk) == 6)
    assert worker.unpublish("state")
    eventually(lambda: "published/state" not in disk.read())
    if is_published_anew:
        publish_on(keeper, connect)
    keeper.restart()
    eventually(lambda: keeper.id in worker.stats()["hosts"])
    go_back(disk, backup)
    restore(home)
    assert worker.published(timeout=20) == ["state"] * is_published_anew


# A claim has been made and told of, and this holds up the write of its number.
NUMBERING = "names/member", "leases/", "claims", "claims", "claims"


@pytest.mark.parametrize("replace", [False, True])
def test_a_connect_that_straddles_a_restore_gets_its_name(start, connect, disk, gate, replace):
    cluster = start(2, registry=disk.url)
    home, slow = cluster.nodes[0], gate.add_node(cluster)
    if replace:
        connect(home, "member")
    with ThreadPoolExecutor() as pool, gate.holding(*NUMBERING) as reached:
        joining = pool.submit(moorings.connect, slow.address, name="member", replace=replace)
        assert reached.wait(20)
        disk.empty()
        restore(home)
    with joining.result() as new:
        new.publish("state", 1, timeout=20)


def test_a_take_over_that_was_overtaken_leaves_the_name_to_its_successor(start, disk, gate):
    cluster = start(2, registry=disk.url)
    home, slow = cluster.nodes[0], gate.add_node(cluster)
    with ThreadPoolExecutor() as pool, gate.holding(*NUMBERING) as reached:
        joining = pool.submit(take_over, slow)
        assert reached.wait(20)
        # The first goes on once its write has timed out.
        with take_over(home) as successor, joining.result(30) as first:
            eventually(lambda: first.name is None)
            successor.publish("state", 1, timeout=20)


def test_a_take_over_that_was_lost_and_then_overtaken_is_told_so(start, disk, gate):
    cluster = start(2, registry=disk.url)
    home, slow = cluster.nodes[0], gate.add_node(cluster)
    with ThreadPoolExecutor() as pool, gate.holding(*NUMBERING) as reached:
        joining = pool.submit(take_over, slow)
        assert reached.wait(20)
        disk.empty()
        restore(home)
        with take_over(home) as successor, joining.result(30) as first:
            eventually(lambda: None in (first.name, successor.name))
            (first if first.name else successor).publish("state", 1, timeout=20)


def test_an_overtaken_take_over_is_told_so_though_its_successor_was_paused(start, disk, gate):
    cluster = start(3, registry=disk.url)
    home, _, far = in_order(cluster)
    slow, gate.also = gate.add_node(cluster), ["names/member"]
    with ThreadPoolExecutor() as pool, gate.holding(*NUMBERING) as reached:
        joining = pool.submit(take_over, slow)
        assert reached.wait(20)
        disk.empty()
        restore(home)
        successor = take_over(far)
        with paused(far.pid):
            gate.opened.set()
            first = joining.result(30)
    with first, successor:
        # Several times the time between a node's looks at the names.
        time.sleep(3)
        if first.name and successor.name:
            pytest.fail("both have the name")


def test_of_three_take_overs_that_the_registry_loses_one_keeps_the_name(start, disk):
    cluster = start(1, registry=disk.url)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        gates = [Gate(disk, also=["names/member"]) for _ in range(3)]
        nodes, joining = [gate.add_node(cluster) for gate in gates], []
        for gate, node in zip(gates, nodes, strict=True):
            stack.callback(gate.close)
            reached = stack.enter_context(gate.holding(*NUMBERING))
            joining.append(pool.submit(take_over, node))
            assert reached.wait(20)
        disk.empty()
        restore(cluster.nodes[0])
        workers = []
        for turn in 0, 2, 1:
            gates[turn].opened.set()
            workers.append(stack.enter_context(joining[turn].result(30)))
        holder = disk.read()["names/member"][:-SEAL_BYTES].decode()
        (last,) = (worker for worker in workers if worker.id.endswith(holder))
        last.publish("state", 1, timeout=20)


def test_a_lost_take_over_takes_no_old_worker_for_its_successor(start, connect, disk):
    """The second of two has not heard of the old worker, which a restore then puts back."""
    cluster = start(2, registry=disk.url)
    home, far = in_order(cluster)
    old = connect(far, "member")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        gates = [Gate(disk, also=["names/member"]) for _ in range(2)]
        nodes, joining = [gate.add_node(cluster) for gate in gates], []
        with paused(far.pid):
            # These return once each node takes that host for silent.
            list(pool.map(lambda node: connect(node).published(timeout=20), nodes))
            for gate, node in zip(gates, nodes, strict=True):
                stack.callback(gate.close)
                reached = stack.enter_context(gate.holding(*NUMBERING))
                joining.append(pool.submit(take_over, node))
                assert reached.wait(20)
        disk.empty()
        restore(home)
        workers = []
        for turn in 1, 0:
            gates[turn].opened.set()
            workers.append(stack.enter_context(joining[turn].result(30)))
        eventually(lambda: [old.name, *(worker.name for worker in workers)].count("member") == 1)
        (last,) = (worker for worker in workers if worker.name)
        last.publish("state", 1, timeout=20)


def test_a_take_over_that_gives_up_as_a_member_leaves_takes_nothing(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    home, leaver = cluster.nodes
    slow, old = gate.add_node(cluster), connect(home, "member")
    before = disk.read()["names/member"][:-SEAL_BYTES]
    code = f"import moorings; moorings.connect({str(slow.address)!r}, name='member', replace=True)"
    with gate.holding(*NUMBERING) as reached, subprocess.Popen([sys.executable, "-c", code]) as new:
        assert reached.wait(20)
        new.kill()
        new.wait()
        leaver.restart()
        # Twice the time between a node's looks at the names.
        time.sleep(0.8)
    eventually(lambda: disk.read()["names/member"][:-SEAL_BYTES].split()[0] == before)
    old.publish("state", 1, timeout=20)


def empty(registry):
    for entry in registry.iterdir():
        shutil.rmtree(entry, ignore_errors=True)


def restore_after_an_unheard_take_over(directory, is_emptied):
    hosts = Hosts(directory, count=2, flags=["--copies=1"])
    old = moorings.connect(hosts.workers[0].address, name="member")
    with hosts.losing((0, 1), (1, 0)):
        moorings.connect(hosts.workers[1].address, name="member", replace=True, timeout=20)
        hosts.nodes[1].kill()
        hosts.nodes[1].wait()
        if is_emptied:
            empty(directory / "registry")
    restore(old, without=["n2"])
    with pytest.raises(moorings.Refused):
        old.publish("state", "stale", timeout=20)


@isolated
def test_a_restore_without_a_successors_host_believes_a_sound_registry(tmp_path):
    restore_after_an_unheard_take_over(tmp_path, is_emptied=False)


@isolated
def test_a_restore_without_a_successors_host_believes_that_it_gave_the_name_up(tmp_path):
    hosts = Hosts(tmp_path, count=2, flags=["--copies=1"])
    old = moorings.connect(hosts.workers[0].address, name="member")
    with hosts.losing((0, 1), (1, 0)):
        moorings.connect(hosts.workers[1].address, name="member", replace=True, timeout=20).close()
        eventually(lambda: not (tmp_path / "registry/names/member.key/value").exists())
        hosts.nodes[1].kill()
        hosts.nodes[1].wait()
    restore(old, without=["n2"])
    with pytest.raises(moorings.Refused):
        old.publish("state", "stale", timeout=20)


@isolated
def test_a_restore_just_after_a_successors_host_has_gone_gives_no_name_back(tmp_path):
    with Etcd(tmp_path, 1) as etcd:
        disk = Intruder(etcd.clients[0])
        gate, clear = Gate(disk, also=["names/"], host=SWITCH), Gate(disk, host=SWITCH)
        registries = [clear.url, clear.url, clear.url, gate.url]
        hosts = Hosts(tmp_path, count=4, flags=["--copies=1"], registries=registries)
        far, _, home, slow = hosts.workers
        old = moorings.connect(slow.address, name="member")

        def restores():
            """It fails if this new etcd is slow to write."""
            return command("restore", "--without=n1,n2", node=home, check=False).returncode == 0

        # The first two hosts are a quorum.
        across = [(one, other) for one in (0, 1) for other in (2, 3)]
        with hosts.losing(*across, *(pair[::-1] for pair in across)):
            moorings.connect(far.address, name="member", replace=True, timeout=20).close()
            eventually(lambda: "names/member" not in disk.read())
            for node in hosts.nodes[:2]:
                node.kill()
                node.wait()
            # The old worker's node is slow to check its names.
            with gate.holding("names/") as reached:
                eventually(restores, 30)
                assert reached.wait(20)
                eventually(lambda: len(home.stats()["hosts"]) == 2, 30)
                eventually(restores, 30)
            with pytest.raises(moorings.Refused):
                old.publish("state", "stale", timeout=20)


@pytest.mark.parametrize("damage", ["old", "forged"])
@isolated
def test_a_restore_believes_a_damaged_registry_that_has_not_lost_the_take_over(tmp_path, damage):
    with Etcd(tmp_path, 1) as etcd:
        disk = Intruder(etcd.clients[0])
        url = Gate(disk, host=SWITCH).url
        hosts = Hosts(tmp_path, count=2, flags=["--copies=1"], registries=[url, url])
        home, far = hosts.workers
        old = moorings.connect(home.address, name="member")
        with hosts.losing((0, 1), (1, 0)):
            moorings.connect(far.address, name="member", replace=True, timeout=20).close()
            eventually(lambda: "names/member" not in disk.read())
            hosts.nodes[1].kill()
            hosts.nodes[1].wait()
        if damage == "old":
            backup = disk.read()
            moorings.connect(home.address, name="other", replace=True, timeout=20).close()
            go_back(disk, backup)
        else:
            disk.write({"names/other": b"forged"})
        eventually(
            lambda: command("restore", "--without=n2", node=home, check=False).returncode == 0, 30
        )
        with pytest.raises(moorings.Refused):
            old.publish("state", "stale", timeout=20)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 240")
@isolated
def test_a_take_over_outlives_the_registry_and_all_who_heard_of_it(tmp_path):
    restore_after_an_unheard_take_over(tmp_path, is_emptied=True)


@isolated
def test_a_lost_edition_does_not_give_way_to_an_older_one_whose_keeper_returns(tmp_path):
    hosts = Hosts(tmp_path, count=3, flags=["--copies=1"])
    home, first, second = hosts.workers
    # Each host then has its group, so both editions are of one view.
    second.publish("other", 0)
    first.publish("state", "day 1")
    with hosts.losing((1, 2), (2, 1), (0, 1), (1, 0)):
        second.publish("state", "day 2", timeout=20)
        with paused(hosts.nodes[1].pid):
            empty(tmp_path / "registry")
            restore(home, without=["n2"])
            eventually(lambda: "n2" not in home.stats()["hosts"], 30)
            hosts.nodes[2].kill()
            expel = partial(command, "expel", "--dead", "n3", node=home, check=False)
            eventually(lambda: expel().returncode == 0, 30)
    with pytest.raises(moorings.ValueLost):
        home.lookup("state", timeout=40)


def declare_dead(gone, node):
    eventually(lambda: command("expel", "--dead", gone, node=node, check=False).returncode == 0, 30)


def expect_state(worker, wanted):
    """`wanted` is an object, or the class of an error."""
    try:
        # A `lookup` would wait for the name to be published.
        is_listed = "state" in worker.published(timeout=40)
        found = worker.lookup("state", timeout=20) if is_listed else moorings.NotFound
    except moorings.ValueLost:
        found = moorings.ValueLost
    if found != wanted:
        pytest.fail(f"the name gives {found!r}")


def test_a_rollback_during_a_restore_undoes_no_unpublish(start, connect, disk, gate):
    cluster = start(2, registry=disk.url, copies=1)
    home, keeper = in_order(cluster)
    slow, worker, gone = gate.add_node(cluster), connect(home), keeper.id
    publish_on(keeper, connect)
    # The node then has its group, so the view stays.
    connect(slow).publish("other", 0)
    eventually(lambda: writes(disk) == 3)
    keeper.kill()
    declare_dead(gone, home)
    expect_state(worker, moorings.ValueLost)
    # For the views that follow a death.
    time.sleep(2)
    backup = disk.read()
    assert worker.unpublish("state", timeout=20)
    eventually(lambda: "published/state" not in disk.read())
    with ThreadPoolExecutor() as pool, gate.holding("unsettled", "names/") as reached:
        pool.submit(command, "restore", node=slow, check=False)
        assert reached.wait(20)
        go_back(disk, backup)
    restore(home)
    expect_state(worker, moorings.NotFound)


@contextlib.contextmanager
def in_a_new_run(home, first, second, connect, disk):
    """The second keeps an edition that knows nothing of the one on the first, which is away."""
    publish_on(first, connect)
    eventually(lambda: writes(disk) == 3)
    with paused(first.pid):
        command("expel", first.id, node=home)
        disk.empty()
        restore(home)
        connect(second).publish("state", 2, timeout=20)
        assert connect(home).lookup("state", timeout=20) == 2
        yield


def test_an_unpublished_name_does_not_come_back_from_an_earlier_run(start, connect, disk):
    home, first, second = in_order(start(3, registry=disk.url, copies=1))
    worker, gone = connect(home), first.id
    with in_a_new_run(home, first, second, connect, disk):
        os.kill(first.pid, signal.SIGKILL)
        declare_dead(gone, home)
    assert worker.unpublish("state", timeout=30)
    expect_state(worker, moorings.NotFound)
    disk.empty()
    restore(home)
    expect_state(worker, moorings.NotFound)


def test_a_lost_edition_of_a_new_run_does_not_give_way_to_an_older_one(start, connect, disk):
    home, first, second = in_order(start(3, registry=disk.url, copies=1))
    gone = second.id
    with in_a_new_run(home, first, second, connect, disk):
        second.kill()
        disk.empty()
        restore(home, without=[gone])
        declare_dead(gone, home)
    expect_state(connect(home), moorings.ValueLost)


@contextlib.contextmanager
def committed_behind(gate, cluster, connect):
    """Gives a node that alone keeps day 2, and its `publish`, which is held up after the commit."""
    connect(in_order(cluster)[0]).publish("state", "day 1")
    node = gate.add_node(cluster)
    worker = connect(node)
    # The node then has its group, so the view stays.
    worker.publish("other", 0)
    eventually(lambda: writes(gate.disk) == writes(gate.disk, "other") == 3)
    gate.also, keys = ["leases/"], [*["published/state"] * 5, "leases/"]
    with ThreadPoolExecutor() as pool, gate.holding(*keys) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(gate.disk) == 5)
        yield node, publishing


def test_a_backup_of_an_undone_commit_whose_keeper_died_drops_nothing(start, connect, disk, gate):
    cluster = start(2, registry=disk.url, copies=1)
    home = in_order(cluster)[0]
    reader = connect(home)
    with committed_behind(gate, cluster, connect) as (node, publishing):
        backup, gone = disk.read(), node.id
        disk.empty()
        restore(home)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    # Day 1 and the other name.
    eventually(lambda: len(listed(home)) == 2, 30)
    node.kill()
    declare_dead(gone, home)
    assert reader.lookup("state", timeout=20) == "day 1"
    go_back(disk, backup)
    restore(home)
    expect_state(reader, "day 1")


def test_a_lost_edition_that_was_seen_does_not_give_way_to_an_older_one(start, connect, disk, gate):
    cluster = start(2, registry=disk.url, copies=1)
    home = in_order(cluster)[0]
    reader = connect(home)
    with committed_behind(gate, cluster, connect) as (node, _):
        assert reader.lookup("state", timeout=20) == "day 2"
        gone = node.id
        node.kill()
    disk.empty()
    restore(home, without=[gone])
    declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)


def test_an_unpublish_outlives_restarts_while_the_names_are_unsettled(start, connect, disk):
    *rest, keeper = in_order(start(4, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    eventually(lambda: writes(disk) == 3)
    with paused(keeper.pid):
        command("expel", keeper.id, node=rest[0])
        assert connect(rest[0]).unpublish("state", timeout=20)
        disk.empty()
        restore(rest[0])
        for node in rest:
            node.restart()
            connect(node)
            # For the review with which a member begins.
            time.sleep(2)
    expect_state(connect(rest[0]), moorings.NotFound)


def test_an_edition_of_a_view_that_was_lost_displaces_no_later_one(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    ahead, home, _ = cluster.nodes[0], gate.add_node(cluster), gate.add_node(cluster)
    first, second, gone = connect(ahead), connect(home), ahead.id
    # The nodes then have their groups, which the others must have read of.
    first.publish("one", 0)
    second.publish("other", 0)
    time.sleep(1)
    cluster.registry, gate.also = disk.url, [""]
    with gate.holding("leases/") as reached:
        assert reached.wait(20)
        newcomers = [cluster.add_node() for _ in range(2)]
        first.publish("state", "day 1", timeout=20)
        for node in ahead, *newcomers:
            node.kill()
        disk.empty()
    restore(home, without=[gone, "n4", "n5"])
    second.publish("state", "day 2", timeout=20)
    declare_dead(gone, home)
    eventually(lambda: "unsettled" not in disk.read(), 30)
    expect_state(second, "day 2")


def test_an_edition_of_a_lost_view_displaces_no_later_one_of_its_run(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    ahead, home, _ = cluster.nodes[0], gate.add_node(cluster), gate.add_node(cluster)
    first, second, gone = connect(ahead), connect(home), ahead.id
    # The nodes then have their groups, which the others must have read of.
    first.publish("one", 0)
    second.publish("state", "day 0")
    time.sleep(1)
    backup = disk.read()
    cluster.registry, gate.also = disk.url, [""]
    with gate.holding("leases/") as reached:
        assert reached.wait(20)
        newcomers = [cluster.add_node() for _ in range(2)]
        first.publish("state", "day 1", timeout=20)
        for node in ahead, *newcomers:
            node.kill()
        go_back(disk, backup)
    restore(home, without=[gone, "n4", "n5"])
    second.publish("state", "day 2", timeout=20)
    declare_dead(gone, home)
    eventually(lambda: "unsettled" not in disk.read(), 30)
    expect_state(second, "day 2")


class ReviewGate(Gate):
    """Once armed, it holds up the next review of the names, and then every read of the view."""

    def __init__(self, disk):
        self.is_armed, self.may_review = False, threading.Event()
        super().__init__(disk)

    def carry(self, source, sink, has_requests):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 16):
                if has_requests and self.is_armed:
                    if b"published" in data:
                        self.reached.set()
                        self.may_review.wait()
                    elif self.reached.is_set() and f"{self.disk.prefix}view".encode() in data:
                        self.opened.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.slow
def test_nor_does_an_edition_of_a_lost_view_that_a_review_has_found(start, connect, disk):
    cluster = start(1, registry=disk.url, copies=1)
    with contextlib.closing(ReviewGate(disk)) as gate:
        ahead, home, _ = cluster.nodes[0], gate.add_node(cluster), gate.add_node(cluster)
        first, second, gone = connect(ahead), connect(home), ahead.id
        first.publish("one", 0)
        second.publish("other", 0)
        time.sleep(5)
        cluster.registry, gate.is_armed = disk.url, True
        assert gate.reached.wait(80)
        time.sleep(0.1)
        newcomers = [cluster.add_node() for _ in range(2)]
        first.publish("state", "day 1", timeout=20)
        time.sleep(0.1)
        gate.may_review.set()
        time.sleep(0.2)
        for node in ahead, *newcomers:
            node.kill()
        disk.empty()
        gate.opened.set()
        restore(home, without=[gone, "n4", "n5"])
        second.publish("state", "day 2", timeout=20)
        declare_dead(gone, home)
        eventually(lambda: "unsettled" not in disk.read(), 30)
        expect_state(second, "day 2")
