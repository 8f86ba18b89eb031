"""What reaches the members late, or comes to nothing, misleads no restore of published names."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from faults import paused
from support import command, eventually
from test_old_registry import go_back, listed, restore
from test_registry_tampering import Intruder
from test_restore_races import Gate, declare_dead, in_order, publish_on, writes

pytestmark = pytest.mark.slow

# This holds up the renewal that follows the commit of a `publish`, or of an `unpublish`.
PUBLISHING = *["published/state"] * 5, "leases/"
UNPUBLISHING = *["published/state"] * 3, "leases/"


@pytest.fixture
def disk(etcd):
    return Intruder(etcd)


@pytest.fixture
def gate(disk):
    with contextlib.closing(Gate(disk, also=["leases/"])) as gate:
        yield gate


@pytest.fixture
def day_1(start, connect, disk, gate):
    """Gives the worker that published it, a node behind the gate, and a worker there."""
    # No sweep finishes a commit that has been held up for under 4 s.
    cluster = start(2, registry=disk.url, expel_after=600)
    other, node = connect(in_order(cluster)[0]), gate.add_node(cluster)
    other.publish("state", "day 1")
    worker = connect(node)
    # The node then has its group, so the view stays.
    worker.publish("other", 0)
    eventually(lambda: writes(disk) == writes(disk, "other") == 3)
    return other, node, worker


@pytest.mark.parametrize("wanted", ["day 1", "day 3"])
def test_an_edition_that_was_confirmed_too_late_displaces_no_other(day_1, disk, gate, wanted):
    other, _, worker = day_1
    disk.empty()
    restore(other)
    assert worker.lookup("state", timeout=20) == "day 1"
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 3)
        disk.empty()
        restore(other)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    if wanted == "day 3":
        other.publish("state", wanted, timeout=20)
        disk.empty()
    restore(other)
    assert other.lookup("state", timeout=20) == wanted


def test_a_lost_edition_outlives_the_registry_though_an_older_one_is_kept(start, connect, disk):
    home, first, second = in_order(start(3, registry=disk.url, copies=1))
    publish_on(first, connect)
    gone = second.id
    with paused(first.pid):
        command("expel", first.id, node=home)
        connect(second).publish("state", 2, timeout=20)
        second.kill()
        disk.empty()
        restore(home, without=[gone])
        declare_dead(gone, home)
    with pytest.raises(moorings.ValueLost):
        connect(home).lookup("state", timeout=40)


def test_a_slow_publisher_makes_nobody_forget_a_later_edition(start, connect, disk, gate):
    cluster = start(2, registry=disk.url, copies=1)
    home, keeper = in_order(cluster)
    writer, slow, gone = connect(keeper), connect(gate.add_node(cluster)), keeper.id
    writer.publish("other", 0)
    slow.publish("other", 0)
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING) as reached:
        pool.submit(slow.publish, "state", "day 1", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 2)
        assert writer.unpublish("state", timeout=20)
        writer.publish("state", "day 2", timeout=20)
    keeper.kill()
    declare_dead(gone, home)
    with pytest.raises(moorings.ValueLost):
        connect(home).lookup("state", timeout=20)
    disk.empty()
    restore(home)
    with pytest.raises(moorings.ValueLost):
        connect(home).lookup("state", timeout=20)


def test_an_unpublish_that_timed_out_is_not_left_to_a_later_restore(day_1, disk, gate):
    other, _, worker = day_1
    with gate.holding(*UNPUBLISHING) as reached:
        with pytest.raises(moorings.Error):
            worker.unpublish("state", timeout=2)
        assert reached.is_set()
        assert writes(disk) == 5
        disk.empty()
        restore(other)
    eventually(lambda: other.published(timeout=20) == ["other"])


@pytest.mark.parametrize("registry", ["sound", "emptied"])
def test_a_restore_carries_out_no_unpublish_whose_node_has_died(day_1, disk, gate, registry):
    other, node, worker = day_1
    gone = node.id
    with ThreadPoolExecutor() as pool, gate.holding(*UNPUBLISHING) as reached:
        pool.submit(worker.unpublish, "state", timeout=20)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 5)
        disk.empty()
        restore(other)
        # It has told the members, and would now find the name back.
        assert gate.move_to("published/state").wait(20)
        node.kill()
    declare_dead(gone, other)
    assert other.lookup("state", timeout=20) == "day 1"
    if registry == "emptied":
        disk.empty()
    restore(other)
    assert other.lookup("state", timeout=20) == "day 1"


def test_an_unpublish_outlives_the_restart_of_every_host_in_turn(start, connect, disk):
    nodes = in_order(start(3, registry=disk.url, copies=1))
    publish_on(nodes[-1], connect)
    eventually(lambda: writes(disk) == 3)
    backup = disk.read()
    assert connect(nodes[0]).unpublish("state", timeout=20)
    eventually(lambda: "published/state" not in disk.read())
    for node in nodes:
        node.restart()
        assert connect(node).published(timeout=20) == []
        # For the review with which a member begins.
        time.sleep(2)
    go_back(disk, backup)
    restore(nodes[0])
    assert connect(nodes[0]).published(timeout=20) == []


def test_a_backup_of_a_commit_that_was_undone_drops_no_checkpoint(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    other, worker = connect(in_order(cluster)[0]), connect(gate.add_node(cluster))
    other.publish("state", "day 1")
    eventually(lambda: writes(disk) == 3)
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING) as reached:
        publishing = pool.submit(worker.publish, "state", "day 2", timeout=60)
        assert reached.wait(20)
        eventually(lambda: writes(disk) == 5)
        backup = disk.read()
        disk.empty()
        restore(other)
    assert isinstance(publishing.exception(), moorings.Unavailable)
    eventually(lambda: len(listed(other)) == 1, 30)
    assert other.lookup("state", timeout=20) == "day 1"
    go_back(disk, backup)
    restore(other)
    assert other.lookup("state", timeout=20) == "day 1"


def test_a_change_whose_worker_is_closed_does_not_say_that_it_was_refused(day_1, gate):
    other, _, worker = day_1
    with ThreadPoolExecutor() as pool, gate.holding(*UNPUBLISHING) as reached:
        removing = pool.submit(worker.unpublish, "state")
        assert reached.wait(20)
        worker.close()
        error = removing.exception(20)
    eventually(lambda: other.published(timeout=20) == ["other"])
    assert isinstance(error, moorings.Unavailable)
    with pytest.raises(moorings.Refused):
        worker.unpublish("other")
