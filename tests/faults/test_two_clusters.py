"""An operator's mistake does not make two clusters that both answer."""

import contextlib

import pytest

import moorings
from faults.test_names_in_doubt import recover
from moorings._cluster import known_to
from support import WrongAnswer, command, demand, eventually
from support.network import cut_off, heal, isolated
from support.open_bugs import publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3270")
@isolated
def test_a_recovery_without_hosts_that_run_on_gives_no_older_edition(start, connect, tmp_path):
    lone, *others = start(3, voters=5, copies=1).nodes
    stale, worker = connect(lone), connect(others[0])
    stale.publish("state", 1)
    cut_off([lone], others)
    recover(lone, without=others)
    command("recover", "--accept", node=lone)
    assert stale.lookup("state") == 1
    with contextlib.suppress(moorings.Unavailable, moorings.Expelled):
        worker.publish("state", 2, timeout=60)
        demand(stale.lookup("state") == 2, "a lookup missed a publish that had returned")


@pytest.mark.slow
@isolated
def test_hosts_that_ran_on_bring_their_copies_once_the_cut_heals(start, connect, tmp_path):
    lone, *others = start(4, voters=3, memory="64MiB").nodes
    publish_on(*others[:2], "checkpoint", DATA)
    publish_on(others[0], lone, "repaired", DATA)
    cut_off([lone], others)
    recover(lone, without=others)
    command("recover", "--accept", node=lone)
    worker = connect(others[0])
    worker.publish("unheard", 1, timeout=30)
    heal()
    old = {node.id for node in others}
    eventually(lambda: len(set(known_to(lone)) - old) == 4, 30)
    with pytest.raises(moorings.Expelled):
        worker.lookup("unheard")
    for node in lone, others[0]:
        assert connect(node).lookup("checkpoint", timeout=30).fetch() == DATA
        assert connect(node).lookup("repaired", timeout=30).fetch() == DATA
        with pytest.raises(moorings.NotFound):
            connect(node).lookup("unheard")
