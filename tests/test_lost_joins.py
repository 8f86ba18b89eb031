"""The registry loses the join of a host that lives, before any member has read of it."""

import contextlib
import json
import time

import pytest

import moorings
from faults import Etcd, paused
from network import isolated, shell
from support import command, eventually
from test_late_news import disk, gate  # noqa: F401
from test_old_registry import go_back, listed, restore, stalls
from test_registry_tampering import Intruder
from test_restore_races import Gate, declare_dead, expect_state
from test_unnoticed_rollbacks import WrongAnswer, cut_off, demand

# ruff: noqa: F811
pytestmark = pytest.mark.slow


@contextlib.contextmanager
def shut(gate):
    gate.also = [""]
    with gate.holding() as is_shut:
        is_shut.set()
        # For what had passed already.
        time.sleep(0.1)
        yield


def joins(node):
    return node.log.read_text().count("joined cluster")


@contextlib.contextmanager
def joined_again_unread(keeper, member, gate):
    with contextlib.ExitStack() as stack:
        with paused(keeper.pid):
            command("expel", keeper.id, node=member)
            time.sleep(1)
            stack.enter_context(shut(gate))
        eventually(lambda: joins(keeper) == 2)
        time.sleep(0.3)
        yield


@pytest.mark.parametrize("damage", ["empty", "old"])
def test_a_host_of_a_lost_view_confirms_no_put_for_another(start, connect, disk, gate, damage):
    cluster = start(2, registry=gate.url)
    home, other = cluster.nodes
    cluster.registry, gone = disk.url, home.id
    time.sleep(1)
    with shut(gate):
        backup, first = {} if damage == "empty" else disk.read(), cluster.add_node()
        time.sleep(0.3)
        go_back(disk, backup)
    eventually(lambda: stalls(first))
    # No member can tell that an old registry has lost anything, so that needs no restore.
    if damage == "empty" and command("restore", node=home, check=False).returncode:
        restore(first)
    second, writer = cluster.add_node(), connect(home)
    eventually(lambda: second.id in writer.stats()["hosts"])
    tickets = []

    def save_one_on_second():
        tickets.append(writer.dumps(writer.put([len(tickets)] * 50_000), timeout=20))
        values = json.loads(command("ls", "--json", "--limit", "1000", node=home).stdout)["values"]
        return any(value["backups"] == [second.id] for value in values)

    eventually(save_one_on_second, 20)
    home.kill()
    declare_dead(gone, other)
    reader = connect(other)
    for number, ticket in enumerate(tickets):
        assert reader.loads(ticket, timeout=10).fetch(timeout=10) == [number] * 50_000


def test_a_restore_shuts_out_no_keeper_that_has_joined_again(start, connect, disk, gate):
    cluster = start(2, registry=gate.url, copies=1)
    home, other = cluster.nodes
    cluster.registry = disk.url
    keeper = cluster.add_node()
    connect(keeper).publish("state", "day 1")
    with joined_again_unread(keeper, home, gate):
        disk.empty()
    eventually(lambda: stalls(keeper))
    if command("restore", node=home, check=False).returncode:
        restore(keeper)
    command("expel", other.id, node=home)
    expect_state(connect(home), "day 1")


@isolated
def test_nor_one_that_was_cut_off_as_it_joined(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        gate = Gate(disk)
        cluster = start(2, registry=gate.url, copies=1)
        home, other = cluster.nodes
        cluster.registry = disk.url
        keeper = cluster.add_node()
        connect(keeper).publish("state", "day 1")
        cut_off([keeper], [home, other])
        # It joins without having reached them, since they renew no lease.
        with joined_again_unread(keeper, home, gate):
            disk.empty()
        restore(home)
        command("expel", other.id, node=home)
        shell("nft delete table inet cut")
        for node in home, keeper:
            command("restore", node=node, check=False)
        reader = connect(home)
        time.sleep(3)
        demand(not reader.stats()["absent"], "the keeper can't come back")
        expect_state(reader, "day 1")


@isolated
def test_so_does_one_come_back_whose_worker_has_saved_a_value_since(start, connect, tmp_path):
    expect_back_though_values_were_saved(1, start, connect, tmp_path)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1150")
@isolated
def test_so_do_two_come_back_whose_workers_have_saved_values_since(start, connect, tmp_path):
    expect_back_though_values_were_saved(2, start, connect, tmp_path)


def expect_back_though_values_were_saved(count, start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        gate = Gate(disk)
        cluster = start(count, registry=disk.url, copies=count)
        keepers = list(cluster.nodes)
        connect(keepers[0]).publish("state", "day 1")
        home, other, third = members = [gate.add_node(cluster) for _ in range(3)]
        reader = connect(home)
        cut_off(keepers, members)
        with contextlib.ExitStack() as stack:
            with paused(*(keeper.pid for keeper in keepers)):
                for keeper in keepers:
                    command("expel", keeper.id, node=home)
                time.sleep(1)
                stack.enter_context(shut(gate))
            eventually(lambda: all(joins(keeper) == 2 for keeper in keepers), 30)
            worker = connect(keepers[0])
            lost = worker.put([1] * 50_000, timeout=30)
            disk.empty()
        restore(home)
        command("expel", third.id, node=other)
        shell("nft delete table inet cut")
        with contextlib.suppress(AssertionError):
            eventually(lambda: len(reader.stats()["hosts"]) == 3 + count, 30)
        demand(len(reader.stats()["hosts"]) == 3 + count, "the keepers can't come back")
        expect_state(reader, "day 1")
        with pytest.raises(moorings.Expelled):
            lost.fetch(timeout=10)
        for keeper in keepers:
            connect(keeper).publish("state", keeper.id, timeout=20)
            expect_state(reader, keeper.id)


@isolated
def test_and_one_that_has_expelled_the_members_meanwhile(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        gate = Gate(disk)
        cluster = start(2, registry=gate.url, copies=1, expel_after=8)
        home, other = cluster.nodes
        cluster.registry = disk.url
        keeper = cluster.add_node()
        writer, reader = connect(keeper), connect(home)
        writer.publish("state", "day 1")
        writer.send(reader.id, writer.put([1] * 50_000))
        held = reader.recv(timeout=10).body
        cut_off([keeper], [home, other])
        with joined_again_unread(keeper, home, gate):
            eventually(lambda: keeper.log.read_text().count("has left or been expelled") == 2, 40)
            eventually(lambda: len(listed(keeper)) == 1)
            disk.empty()
        restore(home)
        command("expel", other.id, node=home)
        shell("nft delete table inet cut")
        eventually(lambda: not reader.stats()["absent"], 30)
        expect_state(reader, "day 1")
        with pytest.raises(moorings.ValueLost):
            held.fetch(timeout=20)
