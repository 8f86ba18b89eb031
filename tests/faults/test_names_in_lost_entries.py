"""What was published in entries that a recovery lost."""

import time

import pytest

from faults.test_names_in_doubt import recover
from moorings._cluster import known_to
from support import WrongAnswer, command, eventually
from support.network import cut_off, heal, isolated
from support.open_bugs import demand_soon, publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
@isolated
def test_the_object_of_a_lost_name_is_freed_once_its_hosts_go_back(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    keepers = list(cluster.nodes)
    publish_on(*keepers, "checkpoint", DATA)
    behind = cluster.add_node()
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    publish_on(*keepers, "lost", DATA)
    command("recover", "--accept", node=behind)
    heal()
    eventually(lambda: len(set(known_to(behind)) - {node.id for node in keepers}) == 3, 30)
    worker = connect(behind)
    assert list(worker.published()) == ["checkpoint"]
    worker.unpublish("checkpoint")
    demand_soon(lambda: not worker.stats()["values"], 10, "values are still stored")


@pytest.mark.slow
@isolated
def test_a_value_that_lost_entries_renamed_lasts_as_long_as_its_first_name(
    start, connect, tmp_path
):
    cluster = start(2, voters=3, memory="64MiB")
    keepers = list(cluster.nodes)
    publish_on(*keepers, "first", DATA)
    behind = cluster.add_node()
    # So this host keeps the name's body, and only the others keep the value.
    with connect(behind) as worker:
        worker.publish("latest", worker.lookup("first"))
        worker.unpublish("first")
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    with connect(keepers[0]) as worker:
        worker.publish("previous", worker.lookup("latest"))
        worker.unpublish("latest")
        time.sleep(2)
    command("recover", "--accept", node=behind)
    heal()
    eventually(lambda: len(set(known_to(behind)) - {node.id for node in keepers}) == 3, 30)
    time.sleep(3)
    worker = connect(behind)
    assert list(worker.published()) == ["latest"]
    assert worker.lookup("latest").fetch() == DATA
    worker.unpublish("latest")
    demand_soon(lambda: not worker.stats()["values"], 10, "values are still stored")


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3894")
@isolated
def test_the_values_of_a_lost_name_are_freed_though_many_names_come_back(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    keepers, names = list(cluster.nodes), [f"tile-{number}" for number in range(300)]
    with connect(keepers[0]) as worker:
        for name in names:
            worker.publish(name, 0)
    behind = cluster.add_node()
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    with connect(keepers[0]) as worker:
        worker.publish("lost", [worker.put(number) for number in range(2000)])
        for name in names:
            worker.unpublish(name)
        time.sleep(2)
    command("recover", "--accept", node=behind)
    heal()
    eventually(lambda: len(set(known_to(behind)) - {node.id for node in keepers}) == 3, 30)
    worker = connect(behind)
    for name in names:
        worker.unpublish(name)
    demand_soon(lambda: not worker.stats()["values"], 15, "values are still stored")
