"""A name that was removed in entries which a recovery lost, and so is published again."""

import time

import pytest

import moorings
from faults.test_names_in_doubt import recover
from moorings._cluster import known_to
from support import WrongAnswer, command, eventually
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise, publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 3802", raises=WrongAnswer, strict=False)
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
