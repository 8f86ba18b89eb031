"""A name that was removed in entries which a recovery lost, and so is published again."""

import time

import pytest

import moorings
from faults.test_names_in_doubt import recover
from moorings._cluster import known_to
from support import WrongAnswer, command, eventually
from support.network import cut_off, heal, isolated
from support.open_bugs import demand_empty, demand_soon, must_not_raise, publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
@isolated
def test_a_recovered_name_holds_its_value_once_a_second_name_has_gone(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    keepers = list(cluster.nodes)
    publish_on(*keepers, "best", DATA)
    behind = cluster.add_node()
    # So this host keeps the name's body, and only the others keep the value.
    with connect(behind) as worker:
        worker.publish("latest", worker.lookup("best"))
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    with connect(keepers[0]) as worker:
        worker.unpublish("latest")
        time.sleep(2)
    command("recover", "--accept", node=behind)
    heal()
    eventually(lambda: len(set(known_to(behind)) - {node.id for node in keepers}) == 3, 30)
    time.sleep(3)
    with connect(keepers[0]) as worker:
        assert worker.lookup("latest").fetch() == DATA
        worker.unpublish("best")
    time.sleep(3)
    with must_not_raise(moorings.Error):
        assert connect(behind).lookup("latest").fetch() == DATA


def go_back(keepers, behind):
    time.sleep(2)
    command("recover", "--accept", node=behind)
    heal()
    eventually(lambda: len(set(known_to(behind)) - {node.id for node in keepers}) == 3, 30)
    time.sleep(3)


@pytest.mark.slow
@isolated
def test_it_takes_its_value_from_an_expelled_worker_and_no_other(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    keepers = list(cluster.nodes)
    holder = connect(keepers[0])
    held = [holder.put(DATA) for _ in range(9)]
    holder.publish("latest", held[0])
    behind = cluster.add_node()
    with connect(behind) as worker:
        worker.publish("latest", worker.lookup("latest"))
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    holder.unpublish("latest")
    go_back(keepers, behind)
    worker = connect(behind)
    eventually(lambda: worker.stats()["values"] <= 2, 15)
    assert worker.lookup("latest").fetch() == DATA
    worker.unpublish("latest")
    demand_empty(worker)


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 3877", raises=WrongAnswer, strict=False)
@isolated
def test_it_does_not_keep_the_values_of_another_name(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    keepers = list(cluster.nodes)
    with connect(keepers[0]) as worker:
        worker.publish("latest", worker.put(DATA))
        worker.publish("other", [worker.put(DATA) for _ in range(8)])
    behind = cluster.add_node()
    time.sleep(1)
    cut_off([behind], keepers)
    recover(behind, without=keepers)
    connect(keepers[0]).unpublish("latest")
    go_back(keepers, behind)
    worker = connect(behind)
    worker.unpublish("other")
    demand_soon(lambda: worker.stats()["values"] <= 2, 15, "its values are still stored")
