"""A value that its keepers freed in entries which a recovery lost is called lost."""

import collections
import contextlib
import time

import pytest

import moorings
from faults.test_keepers_that_return_after_an_heir import DATA
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command, eventually
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise


def publish_in_one_group(address, names):
    groups = collections.defaultdict(list)
    with moorings.connect(address) as worker:
        while len(group := max(groups.values(), key=len, default=[])) < len(names):
            handle = worker.put(DATA)
            groups[handle.id.split(".")[0]].append(handle)
        for name, handle in zip(names, group, strict=True):
            worker.publish(name, handle)


def play(start, connect, is_freed=True):
    cluster = start(3, voters=5, memory="64MiB")
    ahead = list(cluster.nodes)
    # The second keeps the group from being retired.
    publish_in_one_group(ahead[0].address, ["checkpoint", "grid"])
    behind = cluster.add_node()
    reader, worker = connect(behind), connect(ahead[0])
    held = reader.lookup("checkpoint")
    time.sleep(1)
    cut_off([behind], ahead)
    time.sleep(2.5)
    if is_freed:
        worker.unpublish("checkpoint")
    command("expel", behind.id, node=ahead[0])
    time.sleep(5)
    recover(behind, without=ahead)
    command("recover", "--accept", node=behind)
    for node in ahead:
        command("expel", node.id, node=behind)
    heal()
    eventually(lambda: len(reader.stats()["hosts"]) == 4, 25)
    assert reader.lookup("grid").fetch() == DATA
    with must_not_raise(moorings.Timeout), contextlib.suppress(moorings.ValueLost):
        assert held.fetch(timeout=4) == DATA


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4191")
@isolated
def test_a_fetch_of_such_a_value_ends(start, connect, tmp_path):
    play(start, connect)
