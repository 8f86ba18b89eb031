"""A host that was left out returns while no node of the later generation can be reached."""

import contextlib
import os
import shutil
import signal

import pytest

import moorings
from support import WrongAnswer, command, demand, eventually
from support.faults import paused
from support.network import cut_off, heal, isolated, shell
from support.recoveries import force_recovery


@pytest.mark.slow
@isolated
def test_a_host_that_hears_of_no_later_generation_gives_no_older_edition(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=False)


@pytest.mark.slow
@isolated
def test_nor_does_it_if_the_restarted_node_has_lost_its_files(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=True)


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3864")
@isolated
def test_nor_does_it_if_the_restarted_node_has_a_wiped_disk(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=True, is_wiped=True)


def return_during_a_restart(start, connect, tmp_path, loses_files, is_wiped=False):
    notes = tmp_path / "state"
    cluster = start(2, voters=5, copies=1, memory="64MiB", expel_after=120, state_directory=notes)
    first, left_out = cluster.nodes
    connect(left_out).publish("state", 1)
    cut_off([left_out], [first])
    shell(f"nft add rule inet cut in ip daddr {left_out.host} drop")
    force_recovery(first, without=[left_out])
    words = "expel", left_out.id, "--dead"
    eventually(lambda: command(*words, node=first, check=False).returncode == 0, 30)
    later = cluster.add_node(join=first.listen)
    connect(later).publish("state", 2)
    eventually(lambda: later.id in connect(later).stats()["voters"], 30)
    os.kill(first.pid, signal.SIGTERM)
    eventually(lambda: not first.running, 30)
    with paused(later.pid), contextlib.suppress(moorings.Unavailable, moorings.Timeout):
        heal()
        first.kill()
        if loses_files:
            os.remove(f"{first.address}.recovered")
        if is_wiped:
            shutil.rmtree(notes)
        first._launch()
        state = moorings.connect(left_out.address, timeout=40).lookup("state", timeout=40)
        demand(state == 2, "a lookup missed a publish that had returned")
