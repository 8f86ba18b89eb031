"""Silence, and what it puts out of reach, is counted in full."""

import time

import pytest

from faults.test_suspension import SLEEPER
from support import MB, WrongAnswer, await_stats, command, demand, script
from support.faults import declare_dead, paused
from support.open_bugs import publish_on


def test_a_lost_value_that_only_an_open_ticket_holds_makes_the_count_unknown(start, connect):
    here, *keepers = start(3).nodes
    worker = connect(here)
    publish_on(*keepers, "field", bytes(MB))
    with worker.lookup("field") as handle:
        worker.dumps(handle)
    worker.unpublish("field")
    await_stats(worker, values=1, handles=0, lost=0)
    with paused(*(node.pid for node in keepers)):
        for node in keepers:
            node.kill()
    for node in keepers:
        declare_dead(node.id, here)
    assert worker.stats().items() >= {"lost": None, "lost_at_least": 0}.items()
    assert "unknown (at least 0) lost" in command("status", node=here).stdout
    command("recover", "--accept", node=here)
    assert worker.stats()["lost"] == 0


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 800")
def test_a_worker_is_expelled_though_its_lone_node_was_stopped_for_part_of_its_pause(start):
    (node,) = start(1, expel_after=10, copies=1).nodes
    with script(SLEEPER, node.address) as worker:
        assert worker.stdout.readline() == "ready\n"
        with paused(worker.pid):
            time.sleep(2)
            with paused(node.pid):
                time.sleep(8)
            time.sleep(2)
        said, _ = worker.communicate("\n")
    demand(said != "100000\n", "its handle works after a pause of 12 s")
    assert said == "expelled\n"
