"""The operator's commands work, and tell the truth, when the registry has lost what it held."""

import contextlib
import json

import pytest

import moorings
from faults import Etcd, paused
from network import isolated, shell
from support import command, eventually
from test_old_registry import disk, go_back, restore, stalls  # noqa: F401
from test_registry_tampering import Intruder
from test_restore_races import declare_dead, expect_state
from test_unnoticed_rollbacks import WrongAnswer, cut_off, demand

# ruff: noqa: F811
pytestmark = pytest.mark.slow


def report(what, node):
    return json.loads(command(what, "--json", node=node).stdout)


def strand(keeper, member):
    """The keeper reads of its expulsion, and can't join again for as long as the member renews."""
    with paused(keeper.pid):
        command("expel", keeper.id, node=member)
        cut_off([keeper], [member])
    eventually(lambda: "was expelled" in keeper.log.read_text(), 20)


@pytest.mark.parametrize("damage", ["empty", "old"])
@isolated
def test_an_expelled_keeper_restores_when_no_member_is_left(start, connect, tmp_path, damage):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        member, keeper = start(2, registry=disk.url).nodes
        writer, gone = connect(keeper), member.id
        writer.publish("state", "day 1")
        writer.publish("removed", 0)
        backup = disk.read() if damage == "old" else {}
        writer.publish("state", "day 2")
        writer.unpublish("removed")
        strand(keeper, member)
        go_back(disk, backup)
        eventually(lambda: stalls(keeper), 20)
        refusal = command("restore", node=keeper, check=False)
        assert refusal.returncode
        member.kill()
        shell("nft delete table inet cut")

        restore(keeper, without=[gone])
        assert f"--without {gone}" in refusal.stderr
        member.restart()
        eventually(lambda: keeper.log.read_text().count("joined cluster") == 2, 20)
        reader = connect(keeper)
        expect_state(reader, "day 2")

        def names():
            with contextlib.suppress(moorings.Unavailable, moorings.Timeout):
                return list(reader.published(timeout=5))

        eventually(lambda: names() == ["state"], 30, names)
        reader.publish("state", "day 3", timeout=30)
        expect_state(connect(member), "day 3")


def restore_beside_a_newcomer(start, connect, tmp_path, is_paused):
    """The keeper has never heard of the only member that is left."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        disk = Intruder(etcd.clients[0])
        cluster = start(2, registry=disk.url, copies=1)
        member, keeper = cluster.nodes
        gone = member.id
        connect(keeper).publish("state", "day 1")
        strand(keeper, member)
        with paused(keeper.pid):
            newcomer = cluster.add_node()
            reader = connect(newcomer)
            reader.publish("theirs", "day 2")
            member.kill()
            disk.empty()
            shell("nft delete table inet cut")
            eventually(lambda: stalls(newcomer), 20)
        with paused(newcomer.pid) if is_paused else contextlib.nullcontext():
            eventually(lambda: stalls(keeper), 20)
            attempt = command("restore", "--without", gone, node=keeper, check=False)
        demand(attempt.returncode, "the keeper has begun a history of its own")
        assert "is running" in attempt.stderr
        restore(newcomer, without=[gone])
        eventually(lambda: keeper.log.read_text().count("joined cluster") == 2, 20)
        declare_dead(gone, newcomer)
        expect_state(reader, "day 1")
        assert reader.lookup("theirs", timeout=20) == "day 2"


@isolated
def test_but_not_beside_a_member_that_it_has_never_heard_of(start, connect, tmp_path):
    restore_beside_a_newcomer(start, connect, tmp_path, is_paused=False)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1541")
@isolated
def test_nor_beside_one_that_is_paused(start, connect, tmp_path):
    restore_beside_a_newcomer(start, connect, tmp_path, is_paused=True)


@pytest.mark.parametrize("damage", ["empty", "old"])
def test_a_lost_name_is_not_counted_as_none(start, connect, disk, damage):
    cluster = start(1, registry=disk.url, copies=1)
    home, keeper = cluster.nodes[0], cluster.add_node()
    backup, gone = disk.read() if damage == "old" else {}, keeper.id
    connect(keeper).publish("state", "day 1")
    keeper.kill()
    declare_dead(gone, home)
    eventually(lambda: report("status", home)["lost_names"] == 1, 20)
    assert not report("status", home)["names_unread"]
    go_back(disk, backup)
    for what in "status", "ls":
        assert report(what, home)["names_unread"]
    restore(home)
    eventually(lambda: not report("status", home)["names_unread"], 20)


def test_nor_is_one_that_only_an_absent_keeper_knows(start, connect, disk):
    home, keeper = start(2, registry=disk.url, copies=1).nodes
    connect(keeper).publish("state", "day 1")
    eventually(lambda: report("ls", home)["values"])
    with paused(keeper.pid):
        disk.empty()
        restore(home, without=[keeper.id])
        eventually(lambda: keeper.id in report("status", home)["absent"], 20)
        for what in "status", "ls":
            assert report(what, home)["names_unread"]
    expect_state(connect(home), "day 1")
    eventually(lambda: not report("status", home)["names_unread"], 20)
