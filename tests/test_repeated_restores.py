"""What one restore has left, and readers have been given, is not undone by the next."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import moorings
from faults import paused
from network import Hosts, isolated, members
from support import command, eventually
from test_late_news import PUBLISHING, UNPUBLISHING, day_1, disk, gate  # noqa: F401
from test_old_registry import go_back, kill_and_forget, listed, restore, stalls
from test_restore_races import (
    Gate,
    committed_behind,
    declare_dead,
    empty,
    expect_state,
    in_order,
    publish_on,
    writes,
)

# ruff: noqa: F811
pytestmark = pytest.mark.slow


@pytest.mark.parametrize("backup_has", ["nothing", "the intent", "the commit"])
@pytest.mark.parametrize("before", ["day 1", moorings.NotFound])
def test_a_publish_that_a_restore_undid_stays_undone(day_1, disk, gate, before, backup_has):
    other, _, worker = day_1
    if before is moorings.NotFound:
        other.unpublish("state")
        eventually(lambda: "published/state" not in disk.read())
    backups = {"nothing": {}}
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING[:4]) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        backups["the intent"], count = disk.read(), writes(disk)
        assert gate.move_to("leases/").wait(20)
        eventually(lambda: writes(disk) == count + 1)
        backups["the commit"] = disk.read()
        disk.empty()
        restore(other)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    expect_state(other, before)
    go_back(disk, backups[backup_has])
    restore(other)
    expect_state(other, before)


def test_a_backup_of_a_commit_that_no_restore_knew_of_drops_nothing(start, connect, disk, gate):
    cluster = start(2, registry=disk.url, copies=1)
    home = in_order(cluster)[0]
    reader = connect(home)
    with committed_behind(gate, cluster, connect) as (node, _):
        backup, gone = disk.read(), node.id
        node.kill()
    disk.empty()
    restore(home, without=[gone])
    declare_dead(gone, home)
    expect_state(reader, "day 1")
    go_back(disk, backup)
    restore(home)
    expect_state(reader, "day 1")


def test_a_backup_of_a_first_commit_that_no_restore_knew_of_brings_no_name(
    start, connect, disk, gate
):
    cluster = start(2, registry=disk.url, copies=1)
    home, node = in_order(cluster)[0], gate.add_node(cluster)
    reader, worker, gone = connect(home), connect(node), node.id
    worker.publish("other", 0)
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING) as reached:
        pool.submit(worker.publish, "state", "day 1", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 2)
        backup = disk.read()
        node.kill()
    disk.empty()
    restore(home, without=[gone])
    declare_dead(gone, home)
    expect_state(reader, moorings.NotFound)
    go_back(disk, backup)
    restore(home)
    assert reader.published(timeout=20) == ["other"]


@pytest.mark.parametrize("then", ["nothing", "a host joins"])
def test_an_unpublish_that_a_backup_undid_stays_undone(start, connect, disk, gate, then):
    cluster = start(2, registry=disk.url, expel_after=600)
    other, node = connect(in_order(cluster)[0]), gate.add_node(cluster)
    worker, gone = connect(node), node.id
    other.publish("state", "day 1")
    worker.publish("other", 0)
    eventually(lambda: writes(disk) == writes(disk, "other") == 3)
    backup = disk.read()
    # So that the backup's leases are old ones.
    other.publish("other", 1)
    with ThreadPoolExecutor() as pool, gate.holding(*UNPUBLISHING) as reached:
        pool.submit(worker.unpublish, "state", timeout=20)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 5)
        go_back(disk, backup)
        restore(other)
        # It has told the members, and would now find the name back.
        assert gate.move_to("published/state").wait(20)
        node.kill()
    declare_dead(gone, other)
    expect_state(other, "day 1")
    if then == "a host joins":
        cluster.registry = disk.url
        connect(cluster.add_node())
        # For the review with which a member begins.
        time.sleep(2)
    disk.empty()
    restore(other)
    expect_state(other, "day 1")


def test_a_name_that_a_restore_put_back_can_be_unpublished_for_good(start, connect, disk):
    home, keeper, _ = in_order(start(3, registry=disk.url, copies=1))
    worker = connect(home)
    publish_on(keeper, connect)
    disk.empty()
    restore(home)
    backup = disk.read()
    with paused(keeper.pid):
        command("expel", keeper.id, node=home)
        assert worker.unpublish("state", timeout=20)
        go_back(disk, backup)
        restore(home)
    expect_state(worker, moorings.NotFound)
    eventually(lambda: listed(home) == [], 30)


def test_an_unpublish_counts_though_the_registry_has_lost_a_restore_unnoticed(start, connect, disk):
    home, keeper = in_order(start(2, registry=disk.url, copies=1))
    worker, gone = connect(home), keeper.id
    publish_on(keeper, connect)
    keeper.kill()
    declare_dead(gone, home)
    expect_state(worker, moorings.ValueLost)
    # For the views that follow a death.
    time.sleep(1)
    backup = disk.read()
    disk.empty()
    restore(home)
    # No lease shows this, as none would in a backup that was made just before the loss.
    disk.write({"published/state": backup["published/state"]})
    assert worker.unpublish("state", timeout=20)
    disk.empty()
    restore(home)
    expect_state(worker, moorings.NotFound)


def test_a_lost_edition_that_was_confirmed_and_seen_gives_way_to_no_older_one(
    start, connect, disk, gate
):
    cluster = start(2, registry=disk.url, copies=1)
    home = in_order(cluster)[0]
    reader = connect(home)
    with committed_behind(gate, cluster, connect) as (node, _):
        # Its keeper has confirmed it, and the record is to be read again.
        assert gate.move_to("published/state").wait(20)
        assert reader.lookup("state", timeout=20) == "day 2"
        gone = node.id
        node.kill()
    disk.empty()
    restore(home, without=[gone])
    declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)


def test_a_lost_edition_of_a_lost_view_gives_way_to_no_older_one(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    ahead, home, _ = cluster.nodes[0], gate.add_node(cluster), gate.add_node(cluster)
    first, second, gone = connect(ahead), connect(home), ahead.id
    # The nodes then have their groups, which the others must have read of.
    first.publish("one", 0)
    second.publish("state", "day 0")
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
    declare_dead(gone, home)
    expect_state(second, moorings.ValueLost)
    second.publish("state", "day 2", timeout=20)
    disk.empty()
    restore(home)
    expect_state(second, "day 2")


def test_a_lost_edition_that_was_seen_stands_while_the_names_are_unsettled(
    start, connect, disk, gate
):
    cluster = start(3, registry=disk.url, copies=1)
    home, _, away = in_order(cluster)
    reader = connect(home)
    connect(away).publish("away", 0)
    with paused(away.pid):
        command("expel", away.id, node=home)
        with committed_behind(gate, cluster, connect) as (node, _):
            assert reader.lookup("state", timeout=20) == "day 2"
            gone = node.id
            node.kill()
        # No sweep can then finish the change.
        disk.write({"published/state": None})
        declare_dead(gone, home)
        disk.empty()
        restore(home)
        with pytest.raises(moorings.ValueLost):
            reader.lookup("state", timeout=10)


def test_a_lost_name_outlives_restarts_while_the_names_are_unsettled(start, connect, disk):
    *rest, keeper, away = in_order(start(5, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    connect(away).publish("other", 0)
    gone = keeper.id
    keeper.kill()
    declare_dead(gone, rest[0])
    with paused(away.pid):
        command("expel", away.id, node=rest[0])
        disk.empty()
        restore(rest[0])
        for node in rest:
            node.restart()
            connect(node)
            # For the review with which a member begins.
            time.sleep(2)
        away.kill()
        declare_dead(away.id, rest[0])
    expect_state(connect(rest[0]), moorings.ValueLost)


@isolated
def test_a_host_that_was_left_out_of_a_restore_frees_nothing_by_what_it_remembers(tmp_path):
    hosts = Hosts(tmp_path, count=3, flags=["--copies=1"])
    home, _, far = hosts.workers
    far.publish("other", 0)
    home.publish("state", "day 1")
    with hosts.losing((0, 1), (1, 0), (0, 2), (2, 0)):
        # Only the second host hears of it.
        far.publish("state", "day 2", timeout=20)
        hosts.nodes[2].kill()
        hosts.nodes[2].wait()
        with paused(hosts.nodes[1].pid):
            empty(tmp_path / "registry")
            restore(home, without=["n2", "n3"])
            declare_dead("n2", home)
            declare_dead("n3", home)
            expect_state(home, "day 1")
    eventually(lambda: len(home.stats()["hosts"]) == 2, 30)
    empty(tmp_path / "registry")
    restore(home)
    expect_state(home, "day 1")


def test_a_host_that_has_read_a_lost_view_does_not_join_again(start, connect, disk, gate):
    """Or it would bring editions of views whose numbers the restore has used again."""
    cluster = start(2, registry=disk.url, copies=1)
    (ahead, witness), home = in_order(cluster), gate.add_node(cluster)
    first, second, gone = connect(ahead), connect(home), [ahead.id, witness.id]
    first.publish("one", 0)
    second.publish("other", 0)
    time.sleep(1)
    cluster.registry, gate.also = disk.url, [""]
    with contextlib.ExitStack() as stack:
        with gate.holding("leases/") as reached:
            assert reached.wait(20)
            newcomers = [cluster.add_node() for _ in range(3)]
            first.publish("state", "day 1", timeout=20)
            stack.enter_context(paused(witness.pid))
            for node in ahead, *newcomers:
                node.kill()
            disk.empty()
        restore(home, without=[*gone, "n4", "n5", "n6"])
        second.publish("state", "day 2", timeout=20)
        for node in gone:
            declare_dead(node, home)
        # The numbers of the views overtake those that were lost.
        node = cluster.add_node()
        for _ in range(3):
            node.restart()
    eventually(partial(stalls, witness), 20)
    assert len(second.stats()["hosts"]) == 2
    disk.empty()
    restore(home)
    expect_state(second, "day 2")


# The ids that `losing_views` gives out in a cluster of three.
NEWCOMERS = ["n4", "n5", "n6", "n7", "n8"]


@contextlib.contextmanager
def losing_views(cluster, connect, disk, gate, expelled=(), count=5):
    """The nodes behind the gate miss some joins, and the registry is lost with all who read them.

    Gives a worker on the first host, and a newcomer. Those who are `expelled` are told of nothing.
    """
    ahead, *behind = cluster.nodes
    first = connect(ahead)
    # The node then has its group, which the others must have read of.
    first.publish("one", 0)
    time.sleep(1)
    cluster.registry, gate.also = disk.url, [""]
    with gate.holding() as is_shut:
        # Or their calls to the registry could time out, and they would ask a peer for its view.
        with paused(behind[0].pid), paused(behind[1].pid):
            newcomers = cluster._add_nodes([cluster._settings] * count)
            for node in expelled:
                command("expel", node, node=ahead)
            is_shut.set()
        yield first, newcomers[0]
        for node in ahead, *newcomers:
            node.kill()
        disk.empty()


def test_what_replaces_an_edition_of_a_lost_view_outlives_a_backup(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, keeper = gate.add_node(cluster), gate.add_node(cluster)
    reader = connect(home)
    reader.publish("state", "day 0")
    gone = cluster.nodes[0].id
    with losing_views(cluster, connect, disk, gate) as (first, _):
        first.publish("state", "day 1", timeout=20)
    restore(home, without=[gone, *NEWCOMERS])
    declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)
    expect_day_2_to_outlive_a_backup(reader, home, keeper, connect, disk)


def test_so_it_does_if_only_a_host_that_was_left_out_remembers_that_view(
    start, connect, disk, gate
):
    cluster = start(1, registry=disk.url, copies=1)
    home, keeper = gate.add_node(cluster), gate.add_node(cluster)
    reader, gone = connect(home), cluster.nodes[0].id
    reader.publish("state", "day 0")
    with losing_views(cluster, connect, disk, gate, expelled=[home.id]) as (first, _):
        first.publish("state", "day 1", timeout=20)
    with paused(keeper.pid):
        restore(home, without=[gone, keeper.id, *NEWCOMERS])
        eventually(lambda: len(members(reader)) == 1, 30)
    eventually(lambda: len(members(reader)) == 2, 30)
    declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)
    expect_day_2_to_outlive_a_backup(reader, home, keeper, connect, disk)


def expect_day_2_to_outlive_a_backup(reader, home, keeper, connect, disk):
    backup = disk.read()
    connect(keeper).publish("state", "day 2", timeout=20)
    [host] = members(reader) - {home.id}
    with paused(keeper.pid):
        go_back(disk, backup)
        restore(home, without=[host])
        with pytest.raises((moorings.Unavailable, moorings.Timeout)):
            reader.lookup("state", timeout=2)
    expect_state(reader, "day 2")


def test_a_lost_edition_in_a_group_of_a_lost_view_gives_way_to_no_older_one(
    start, connect, disk, gate
):
    cluster = start(1, registry=disk.url, copies=1)
    home, _ = gate.add_node(cluster), gate.add_node(cluster)
    reader = connect(home)
    reader.publish("state", "day 0")
    gone = cluster.nodes[0].id
    with losing_views(cluster, connect, disk, gate) as (first, newcomer):
        connect(newcomer).publish("state", "day 1", timeout=20)
        # This tells the nodes behind the gate, which don't listen to a newcomer.
        assert first.lookup("state", timeout=20) == "day 1"
    restore(home, without=[gone, *NEWCOMERS])
    declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)
    # These would have had the ids of the lost nodes and groups.
    for _ in range(3):
        connect(cluster.add_node()).publish("other", "not day 1", timeout=20)
    expect_state(reader, moorings.ValueLost)


def test_a_node_that_has_the_id_of_one_of_a_lost_view_is_heard(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, _ = gate.add_node(cluster), gate.add_node(cluster)
    connect(home).publish("state", "day 0")
    gone = cluster.nodes[0].id
    # After an expulsion every node reports to the others, and those behind the gate put that by.
    with losing_views(cluster, connect, disk, gate, expelled=["n8"]):
        time.sleep(0.3)
    # The one that was expelled has joined again.
    restore(home, without=[gone, *NEWCOMERS, "n9"])
    declare_dead(gone, home)
    assert connect(cluster.add_node()).lookup("state", timeout=5) == "day 0"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 833")
def test_a_publish_outlives_the_registry_and_all_who_heard_of_it(start, connect, disk):
    keeper, node = in_order(start(2, registry=disk.url, copies=1))
    publish_on(keeper, connect)
    gone = node.id
    with paused(keeper.pid):
        command("expel", keeper.id, node=node)
        connect(node).publish("state", 2, timeout=20)
        node.kill()
        disk.empty()
    restore(keeper, without=[gone])
    declare_dead(gone, keeper)
    expect_state(connect(keeper), moorings.ValueLost)


def test_a_backup_of_an_unpublish_that_a_restore_undid_frees_nothing(day_1, disk, gate):
    other, node, worker = day_1
    gone = node.id
    with ThreadPoolExecutor() as pool, gate.holding(*UNPUBLISHING) as reached:
        pool.submit(worker.unpublish, "state", timeout=20)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 5)
        backup = disk.read()
        node.kill()
        disk.empty()
    restore(other, without=[gone])
    declare_dead(gone, other)
    expect_state(other, "day 1")
    go_back(disk, backup)
    restore(other)
    expect_state(other, "day 1")


def test_a_lost_edition_gives_way_to_no_older_one_after_a_restart(start, connect, disk):
    home, first, second = in_order(start(3, registry=disk.url, copies=1))
    publish_on(first, connect)
    gone = second.id
    with paused(first.pid):
        command("expel", first.id, node=home)
        connect(second).publish("state", 2, timeout=20)
        home.restart()
        reader = connect(home)
        # For the review with which a member begins.
        time.sleep(2)
        second.kill()
        disk.empty()
        restore(home, without=[gone])
        declare_dead(gone, home)
    expect_state(reader, moorings.ValueLost)


def test_a_backup_of_a_lost_view_frees_nothing_published_since(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, other = gate.add_node(cluster), gate.add_node(cluster)
    reader, gone = connect(home), cluster.nodes[0].id
    reader.publish("state", "day 0")
    with losing_views(cluster, connect, disk, gate, expelled=[home.id, other.id]) as (_, newcomer):
        connect(newcomer).publish("state", "day 1", timeout=20)
        backup = disk.read()
    restore(home, without=[gone, *NEWCOMERS])
    declare_dead(gone, home)
    reader.publish("state", "day 2", timeout=20)
    # The numbers of the views overtake those that were lost.
    node = cluster.add_node()
    for _ in range(10):
        node.restart()
    connect(node).publish("other", 0, timeout=20)
    go_back(disk, backup)
    restore(home)
    expect_state(reader, "day 2")


def test_a_node_that_joins_after_lost_views_loses_no_message(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, _ = gate.add_node(cluster), gate.add_node(cluster)
    reader, gone = connect(home), cluster.nodes[0].id
    with losing_views(cluster, connect, disk, gate, count=1) as (_, newcomer):
        lost = connect(newcomer)
        for _ in range(5):
            lost.send(reader.id, "lost")
        time.sleep(0.3)
    restore(home, without=[gone, "n4"])
    declare_dead(gone, home)
    sender = connect(cluster.add_node())
    for number in range(20):
        sender.send(reader.id, number)
        time.sleep(0.05)
    assert [reader.recv(timeout=5).body for _ in range(20)] == list(range(20))


def test_a_sweep_skips_no_view_that_a_member_has(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    sweeper, first = gate.add_node(cluster), cluster.nodes[0]
    cluster.registry, gone = disk.url, first.id
    first.kill()
    declare_dead(gone, sweeper)
    other, away = cluster.add_node(), cluster.add_node()
    worker, reader = connect(sweeper), connect(other)
    worker.publish("mine", 0)
    reader.publish("state", "day 0")
    connect(away).publish("away", 1)
    with paused(away.pid):
        command("expel", away.id, node=sweeper)
        disk.empty()
        restore(sweeper)
    eventually(lambda: len(members(worker)) == 3, 30)
    gate.also = [""]
    # The sweep that settles the names begins with this.
    with gate.holding("/restore") as reached:
        assert reached.wait(10)
        time.sleep(0.1)
        backup = disk.read()
        connect(cluster.add_node()).publish("state", "day 1", timeout=5)
        go_back(disk, backup)
    time.sleep(3)
    restore(other)
    expect_state(reader, "day 1")
    assert worker.lookup("mine", timeout=20) == 0


@pytest.mark.parametrize("damage", ["empty", "old", "old, and the lost node lives"])
def test_a_new_node_loses_no_message_though_no_host_was_left_out(
    start, connect, disk, gate, damage
):
    cluster, home = alone_behind(gate, start, disk)
    reader = connect(home)
    with gate.holding() as is_shut:
        is_shut.set()
        time.sleep(0.1)
        backup, newcomer = {} if damage == "empty" else disk.read(), cluster.add_node()
        lost, gone = connect(newcomer), newcomer.id
        for _ in range(5):
            lost.send(reader.id, "lost")
        time.sleep(0.3)
        if "lives" not in damage:
            newcomer.kill()
        go_back(disk, backup)
    # No member can tell that an old registry has lost anything, so that needs no restore.
    if damage == "empty":
        assert f"--without {gone}" in command("restore", node=home, check=False).stderr
        restore(home, without=[gone])
    node = cluster.add_node()
    assert (node.id == gone) == (damage != "empty")
    sender = connect(node)
    for number in range(20):
        sender.send(reader.id, number)
        if "lives" in damage:
            lost.send(reader.id, "lost")
        time.sleep(0.05)
    assert [reader.recv(timeout=5).body for _ in range(20)] == list(range(20))


@pytest.mark.parametrize("then", ["lives", "dies"])
def test_a_restore_skips_no_view_of_a_newcomer_unasked(start, connect, disk, gate, then):
    cluster = start(1, registry=disk.url, copies=1)
    home, first = gate.add_node(cluster), cluster.nodes[0]
    cluster.registry, gate.also, gone = disk.url, [""], first.id
    first.kill()
    declare_dead(gone, home)
    reader = connect(home)
    reader.publish("state", "day 0")
    time.sleep(1)
    with gate.holding("leases/") as reached:
        assert reached.wait(10)
        newcomer = cluster.add_node()
        gone = newcomer.id
        connect(newcomer).publish("state", "day 1", timeout=20)
        if then == "dies":
            newcomer.kill()
        disk.empty()
    assert f"--without {gone}" in command("restore", node=home, check=False).stderr
    if then == "lives":
        restore(newcomer)
        expect_state(reader, "day 1")
    else:
        restore(home, without=[gone])
        expect_state(reader, moorings.ValueLost)


def test_nor_does_one_that_leaves_another_host_out(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, first = gate.add_node(cluster), cluster.nodes[0]
    cluster.registry, gate.also, gone = disk.url, [""], first.id
    connect(home).publish("state", "day 0")
    time.sleep(1)
    with gate.holding("leases/") as reached:
        assert reached.wait(10)
        newcomer = cluster.add_node()
        connect(newcomer).publish("state", "day 1", timeout=20)
        first.kill()
        disk.empty()
    if command("restore", "--without", gone, node=home, check=False).returncode == 0:
        pytest.fail("a live host's view is given up, with its checkpoint")
    restore(newcomer, without=[gone])
    declare_dead(gone, home)
    expect_state(connect(home), "day 1")


def test_nor_does_one_over_a_rival_that_knows_the_same_id(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    home, first = gate.add_node(cluster), cluster.nodes[0]
    cluster.registry, gate.also, gone = disk.url, [""], first.id
    reader = connect(home)
    reader.publish("state", "day 0")
    time.sleep(1)
    backup, extra = disk.read(), cluster.add_node()
    passing = extra.id
    eventually(lambda: passing in reader.stats()["hosts"])
    extra.kill()
    declare_dead(passing, home)
    with contextlib.ExitStack() as asleep:
        with gate.holding("leases/") as reached:
            assert reached.wait(10)
            newcomer = cluster.add_node()
            same = newcomer.id
            connect(newcomer).publish("state", "day 1", timeout=20)
            time.sleep(0.1)
            asleep.enter_context(paused(newcomer.pid))
            with paused(home.pid):
                kill_and_forget(first)
                go_back(disk, backup)
                for _ in range(2):
                    first.restart()
                    last = first.id
                    kill_and_forget(first)
        assert last == same
        eventually(lambda: stalls(home), 30)
        answer = command("restore", "--without", gone, node=home, check=False)
    if answer.returncode == 0:
        pytest.fail("a live host's view is given up, with its checkpoint")
    assert same in answer.stderr
    restore(newcomer, without=[gone])
    declare_dead(gone, home)
    expect_state(reader, "day 1")


@pytest.mark.parametrize("without", [[], ["n4"]])
def test_nor_is_a_newcomer_given_up_that_has_only_been_in_touch(
    start, connect, disk, gate, without
):
    cluster, home = alone_behind(gate, start, disk)
    reader = connect(home)
    with gate.holding() as is_shut:
        is_shut.set()
        newcomer, last = cluster.add_node(), cluster.add_node()
        worker = connect(newcomer)
        worker.send(reader.id, worker.put("saved"))
        connect(last).send(reader.id, "lost")
        time.sleep(0.3)
        last.kill()
        disk.empty()
    flags = ["--without", *without] if without else []
    refusal = command("restore", *flags, node=home, check=False).stderr
    # The restore's first question may have set it to ask the newcomer for its view.
    assert "--without n3" in refusal or "a member has a later view" in refusal
    restore(newcomer, without=["n4"])
    assert reader.recv(sender=worker.id, timeout=20).body.fetch(timeout=20) == "saved"


def alone_behind(gate, start, disk):
    """Gives a cluster and its only member, n2, all of whose requests the gate can hold up."""
    cluster = start(1, registry=disk.url, copies=1)
    home, first = gate.add_node(cluster), cluster.nodes[0]
    cluster.registry, gate.also, gone = disk.url, [""], first.id
    first.kill()
    declare_dead(gone, home)
    # For the views that follow a death.
    time.sleep(1)
    return cluster, home


def test_a_lost_nodes_removals_spare_the_names_of_one_with_its_id(start, connect, disk, gate):
    cluster = start(1, registry=disk.url, copies=1)
    ahead, home, away = cluster.nodes[0], gate.add_node(cluster), gate.add_node(cluster)
    first, reader, gone = connect(ahead), connect(home), [ahead.id, away.id]
    for name, worker in ("one", first), ("two", reader), ("three", connect(away)):
        worker.publish(name, 0)
    time.sleep(1)
    cluster.registry, gate.also = disk.url, [""]
    with contextlib.ExitStack() as stack:
        with gate.holding() as is_shut, paused(home.pid):
            is_shut.set()
            command("expel", home.id, node=ahead)
            lost = cluster.add_node()
            worker = connect(lost)
            for number in range(4):
                worker.publish("scratch", number, timeout=10)
                first.unpublish("scratch", timeout=10)
            time.sleep(0.2)
            stack.enter_context(paused(away.pid))
            ahead.kill()
            lost.kill()
            disk.empty()
        restore(home, without=[*gone, "n4"])
        declare_dead(gone[0], home)
        worker, names = connect(cluster.add_node()), list("abcd")
        for name in names:
            worker.publish(name, name, timeout=10)
    eventually(lambda: "unsettled" not in disk.read(), 30)
    assert [reader.lookup(name, timeout=20) for name in names] == names


def make_a_rival_backup(cluster, disk, gate):
    """Gives a backup of a join that the nodes behind the gate never read. They go on without it."""
    with gate.holding() as is_shut:
        is_shut.set()
        time.sleep(0.1)
        before, lost = disk.read(), cluster.add_node()
        backup = disk.read()
        lost.kill()
        go_back(disk, before)
    gate.reached, gate.opened = threading.Event(), threading.Event()
    return backup


def test_a_restore_that_is_refused_removes_nothing(start, connect, disk, gate):
    cluster, home = alone_behind(gate, start, disk)
    reader = connect(home)
    reader.publish("state", "day 0")
    backup = make_a_rival_backup(cluster, disk, gate)
    other = cluster.add_node()
    gone = other.id
    other.kill()
    declare_dead(gone, home)
    time.sleep(1)
    with gate.holding() as is_shut:
        is_shut.set()
        newcomer = cluster.add_node()
        connect(newcomer).send(reader.id, "hello")
        time.sleep(0.3)
        newcomer.kill()
        go_back(disk, backup)
    assert "have not read" in command("restore", node=home, check=False).stderr
    assert disk.read() == backup


def test_a_restore_removes_nothing_that_another_has_put_over_a_rival(start, connect, disk, gate):
    cluster, home = alone_behind(gate, start, disk)
    backup = make_a_rival_backup(cluster, disk, gate)
    with contextlib.closing(Gate(disk)) as second_gate, ThreadPoolExecutor() as pool:
        other = second_gate.add_node(cluster)
        other.restart()
        reader = connect(home)
        reader.publish("state", "day 1")
        eventually(lambda: writes(disk) == 3)
        time.sleep(1)
        go_back(disk, backup)
        gate.also = ()
        with second_gate.holding("/restore", "/restore") as is_about_to_write:
            with gate.holding("published/state", "names/") as has_written_the_name:
                first = pool.submit(restore, home)
                assert has_written_the_name.wait(10) and "published/state" in disk.read()
                second = pool.submit(command, "restore", node=other, check=False)
                assert is_about_to_write.wait(10)
            first.result()
            written = created_at(disk)
        assert "try again" in second.result().stderr
        assert created_at(disk) == written, "the name's record was removed while the nodes ran"
        expect_state(reader, "day 1")


def created_at(disk):
    found = disk.call("range", key=f"{disk.prefix}published/state".encode())
    return found["kvs"][0]["create_revision"]


@pytest.mark.parametrize("then", ["lives", "dies"])
def test_a_sweep_skips_no_view_of_a_newcomer(start, connect, disk, gate, then):
    cluster, sweeper = alone_behind(gate, start, disk)
    away = gate.add_node(cluster)
    cluster.registry, reader = disk.url, connect(sweeper)
    reader.publish("state", "day 0")
    connect(away).publish("away", 1)
    with paused(away.pid):
        command("expel", away.id, node=sweeper)
        disk.empty()
        restore(sweeper)
    eventually(lambda: len(members(reader)) == 2, 30)
    # The sweep that settles the names begins with this.
    with gate.holding("/restore") as reached:
        assert reached.wait(10)
        time.sleep(0.1)
        backup, newcomer = disk.read(), cluster.add_node()
        gone = newcomer.id
        connect(newcomer).publish("state", "day 1", timeout=5)
        if then == "dies":
            newcomer.kill()
        go_back(disk, backup)
    time.sleep(3)
    if then == "lives":
        restore(newcomer)
        expect_state(reader, "day 1")
    else:
        assert f"--without {gone}" in command("restore", node=sweeper, check=False).stderr
        restore(sweeper, without=[gone])
        expect_state(reader, moorings.ValueLost)
    assert reader.lookup("away", timeout=20) == 1
