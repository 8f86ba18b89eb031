"""No host that lives is taken for dead, and an `expel` does nothing once it has failed."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

from support import MB, MOORINGS, command, eventually
from support.faults import Saved, control_thread, loop_slowed, paused
from support.network import Hosts, isolated, members

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("flags", [[], ["--dead"]], ids=["expel", "dead"])
def test_an_expel_that_was_interrupted_is_not_carried_out_later(start, connect, flags):
    cluster = start(2, expel_after=120)
    here, other = cluster.nodes
    worker, survivor = connect(here), connect(other)
    with paused(other.pid):
        with paused(cluster.arbiter.pid):
            words = [MOORINGS, "expel", other.id, *flags, "--node", here.address]
            with pytest.raises(subprocess.TimeoutExpired):
                subprocess.run(words, timeout=6)
            # The node looks ten times a second at whether the command has gone.
            time.sleep(3)
        # A name shows that the log runs again. The leader then has time to act.
        connect(here, name="later")
        time.sleep(5)
    eventually(lambda: members(worker) == {here.id, other.id})
    Saved.put(survivor, MB).check()


@pytest.mark.parametrize("seconds", [0.5, 1.5, 2, 2.5, 3])
def test_a_death_that_waits_in_a_paused_leader_spares_a_host_that_has_come_back(
    start, connect, seconds
):
    """Bug 6. The leader stops, and wakes after the host has. It has the report from 2 s on."""
    cluster = start(2, copies=1, expel_after=120)
    here, other = cluster.nodes
    worker, holder = connect(here), connect(other)
    saved = Saved.put(holder, MB).hand(holder, worker)
    with contextlib.ExitStack() as stack:
        with paused(other.pid):
            words = [MOORINGS, "expel", other.id, "--dead", "--node", here.address]
            expel = stack.enter_context(subprocess.Popen(words))
            time.sleep(seconds)
            stack.enter_context(paused(cluster.arbiter.pid))
        assert expel.wait(20) != 0
    connect(here, name="later")
    time.sleep(5)
    assert members(worker) == {here.id, other.id}
    saved.check()


def test_an_expel_that_has_reached_a_leader_who_then_stops_says_that_it_may_be_made(start):
    """What is left of bug 6."""
    cluster = start(2, expel_after=120)
    here, other = cluster.nodes
    words = [MOORINGS, "expel", other.id, "--dead", "--node", here.address]
    with paused(other.pid), subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as expel:
        time.sleep(
            3
        )  # The command first tries the host for 2 s, and the leader then waits as long.
        with paused(cluster.arbiter.pid):
            assert "its outcome is unknown" in expel.communicate(timeout=30)[1]
    assert expel.returncode != 0


def test_an_absent_host_that_answers_cannot_be_called_dead(start, connect):
    cluster = start(2)
    here, other = cluster.nodes
    worker = connect(here)
    saved = Saved.put(worker, MB)
    # It can be dialled, but does not hear of its expulsion, and so does not join again.
    with loop_slowed(control_thread(other)):
        command("expel", other.id, node=here)
        refusal = command("expel", other.id, "--dead", node=here, check=False)
        assert refusal.returncode != 0 and "answers, so it is not dead" in refusal.stderr
        assert list(worker.stats()["absent"]) == [other.id]
        os.kill(other.pid, signal.SIGSTOP)  # Or it could join again before it is killed.
    other.kill()
    command("expel", other.id, "--dead", node=here)
    saved.check()


def is_unharmed(node, witness):
    was_expelled = "this node was expelled" in node.log.read_text()
    return node.running and not was_expelled and node.id in members(witness)


def test_a_node_that_starts_with_a_live_hosts_address_does_not_replace_it(start, connect):
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    before = Saved.put(worker, MB)
    namesake = cluster.add_node(advertise=cluster.nodes[0].listen)
    Saved.put(worker, MB).check()
    before.check()
    assert is_unharmed(cluster.nodes[0], worker)
    refusal = command("expel", cluster.nodes[0].listen, node=cluster.nodes[1], check=False)
    assert namesake.id in refusal.stderr and "give an id" in refusal.stderr


def test_a_replaced_host_that_is_started_again_leaves_its_successor_alone(start, connect):
    cluster = start(2, expel_after=120)
    old = cluster.nodes[1]
    old.kill()
    successor = cluster.add_node(advertise=old.listen)
    worker = connect(successor)
    # The old host still takes the address for its own.
    old.restart(repaired=False)
    assert is_unharmed(successor, worker)
    successor.kill()
    old.restart(repaired=False)


@isolated
def test_a_host_that_is_cut_off_neither_offers_nor_agrees_to_call_the_others_dead(tmp_path):
    hosts = Hosts(tmp_path, flags=["--expel-after=120"])
    everyone = members(hosts.workers[0])
    with hosts.losing((0, 1), (0, 2), (1, 0), (2, 0)):
        eventually(lambda: len(members(hosts.workers[0])) == 1, 30)
        status = command("status", "--node=/run/0.sock").stdout
        refusal = command("expel", max(everyone), "--dead", "--node=/run/0.sock", check=False)
    assert refusal.returncode != 0 and "still renews its lease" in refusal.stderr
    assert "--dead" not in status and "this one that is cut off" in status
    eventually(lambda: members(hosts.workers[0]) == everyone, 30)
