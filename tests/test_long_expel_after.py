"""A long `expel_after` puts off expulsions, and nothing else."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import paused
from support import MB, await_empty, command, eventually
from test_late_news import PUBLISHING, disk, gate  # noqa: F401
from test_old_registry import restore
from test_restore_races import declare_dead, in_order, publish_on

# ruff: noqa: F811
pytestmark = pytest.mark.slow

HOUR = 3600


def test_what_a_dead_publisher_left_is_freed(start, connect, disk, gate):
    cluster = start(3, registry=disk.url, expel_after=HOUR)
    home, node = in_order(cluster)[0], gate.add_node(cluster)
    reader, gone = connect(home), node.id
    # It dies with its object saved, and not committed.
    with ThreadPoolExecutor() as pool, gate.holding(*PUBLISHING[:4]) as reached:
        pool.submit(connect(node).publish, "state", bytes(MB), timeout=20)
        assert reached.wait(20)
        node.kill()
        declare_dead(gone, home)
        assert reader.stats()["values"]
        await_empty(reader)


def test_the_names_are_settled_once_their_keeper_is_back(start, connect, disk):
    home, keeper = in_order(start(2, registry=disk.url, copies=1, expel_after=HOUR))
    publish_on(keeper, connect)
    with paused(keeper.pid):
        disk.empty()
        restore(home, without=[keeper.id])
    assert connect(home).lookup("state", timeout=20) == 1


def test_an_expelled_host_does_not_wait_for_the_dead_to_join_again(start):
    home, away, *others = start(4, expel_after=HOUR).nodes
    with paused(away.pid):
        command("expel", away.id, node=home)
        for node in others:
            node.kill()
    eventually(lambda: away.log.read_text().count("joined cluster") == 2)
