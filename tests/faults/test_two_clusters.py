"""An operator's mistake does not make two clusters that both answer."""

import contextlib

import pytest

import moorings
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command, demand
from support.network import cut_off, isolated


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3270")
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
