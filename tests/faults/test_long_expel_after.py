"""A long `expel_after` puts off expulsions, and nothing else."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import MB, await_empty, command, eventually
from support.faults import Saved, declare_dead, paused

pytestmark = pytest.mark.slow

HOUR = 3600


def test_what_a_dead_publisher_left_is_freed(start, connect):
    def published():
        return json.loads(command("ls", "--json", node=home).stdout)["published"]

    cluster = start(2, memory=128 * MB, expel_after=HOUR)
    home, backup = cluster.nodes
    maker = connect(home)
    field = Saved.put(maker, 32 * MB)
    node = cluster.add_node(memory=16 * MB)
    backup.kill()
    declare_dead(backup.id, home)
    publisher = connect(node)
    field = field.hand(maker, publisher)
    # No host has room for the field's second copy, so the ticket is saved and never committed.
    with ThreadPoolExecutor() as pool:
        pool.submit(publisher.publish, "state", field.handle, timeout=20)
        eventually(published)
        node.kill()
        declare_dead(node.id, home)
    await_empty(maker)
    assert maker.published() == []


def test_an_expelled_host_does_not_wait_for_the_dead_to_join_again(start):
    home, away, *others = start(4, expel_after=HOUR).nodes
    with paused(away.pid):
        command("expel", away.id, node=home)
        for node in others:
            node.kill()
    eventually(lambda: away.log.read_text().count("joined cluster") == 2)
