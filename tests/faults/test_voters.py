"""Hosts that vote: their deaths, pauses and restarts, and recovery when most are lost."""

import os
import signal

import pytest

import moorings
from moorings._launch._cluster import status_of
from support import MB, await_stats, command, eventually, is_gone, takes
from support.faults import Saved, Traffic, leader, paused

pytestmark = pytest.mark.slow

NAMES_WORK_AGAIN_SECONDS = 3


def voters_of(cluster, asked=None):
    ids = status_of(asked or cluster.nodes[-1])["voters"]
    return [node for node in cluster.nodes if node.id in ids]


def await_voters(asked, nodes):
    expected = sorted(node.id for node in nodes)
    eventually(
        lambda: sorted(status_of(asked)["voters"]) == expected, explain=lambda: status_of(asked)
    )


def others(cluster, *left_out):
    return [node for node in cluster.nodes if node.running and node not in left_out]


def test_two_voters_of_five_that_die_at_once_are_replaced_under_load(start, connect):
    cluster = start(7, voters=5)
    first = leader(cluster)
    second = next(node for node in voters_of(cluster) if node is not first)
    spared = others(cluster, first, second)
    worker = connect(spared[0])
    worker.publish("before", 1, timeout=10)
    with Traffic(spared):
        first.kill()
        second.kill()
        with takes(at_most=NAMES_WORK_AGAIN_SECONDS):
            connect(spared[1], "after")
        await_voters(spared[0], spared)
    assert "before" in worker.published(timeout=10)


def test_a_paused_leader_is_replaced_and_wakes_to_the_names_made_meanwhile(start, connect):
    cluster = start(6, voters=5)
    sleeper = leader(cluster)
    awake = others(cluster, sleeper)
    reader, writer = connect(sleeper), connect(awake[0])
    writer.publish("step", 1, timeout=10)
    assert reader.lookup("step", timeout=10) == 1
    with Traffic(awake), paused(sleeper.pid):
        with takes(at_most=NAMES_WORK_AGAIN_SECONDS):
            connect(awake[1], "meanwhile")
        writer.publish("step", 2, timeout=20)
        await_voters(awake[0], awake)
    assert reader.lookup("step", timeout=10) == 2
    assert reader.stats()["expelled"] == 0


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
@pytest.mark.parametrize("hosts", [2, 3, 6])
def test_every_host_is_restarted_in_turn_with_nothing_lost(start, connect, hosts, how):
    cluster = start(hosts, voters=5)
    for turn, node in enumerate(cluster.nodes):
        worker = connect(cluster.nodes[turn - 1])
        worker.publish(f"turn/{turn}", turn, timeout=10)
        await_stats(worker, under_replicated=0)
        os.kill(node.pid, how)
        eventually(lambda node=node: is_gone(node.pid))
        node.restart(repaired=False)
        assert len(voters_of(cluster, node)) == min(hosts, 5)
        await_stats(worker, under_replicated=0)
    worker = connect(cluster.nodes[0])
    assert [worker.lookup(f"turn/{turn}", timeout=10) for turn in range(hosts)] == [*range(hosts)]
    assert not status_of(cluster.nodes[0])["in_doubt"]


def test_a_leader_that_is_stopped_hands_over_without_an_election(start, connect):
    cluster = start(3, voters=5)
    victim = leader(cluster)
    left = others(cluster, victim)
    os.kill(victim.pid, signal.SIGTERM)
    eventually(lambda: is_gone(victim.pid))
    status = status_of(left[0])
    assert status["leader"] in [node.id for node in left]
    assert sorted(status["voters"]) == sorted(node.id for node in left)


def test_recover_brings_back_what_has_a_live_keeper_after_most_voters_are_lost(start, connect):
    cluster = start(6, voters=5, copies=4)
    lost = voters_of(cluster)[:3]
    left = others(cluster, *lost)
    worker = connect(left[0], "survivor")
    saved = [Saved.put(worker, MB) for _ in range(8)]
    worker.publish("kept", 7, timeout=10)
    for node in lost:
        node.kill()
    ids = [node.id for node in lost]

    refused = command(
        "recover", "--force", "--without", ",".join(ids[:2]), node=left[0], check=False
    )
    assert refused.returncode != 0
    assert f"no answer from {ids[2]}" in refused.stderr
    refused = command(
        "recover", "--without", ",".join([*ids, left[1].id]), node=left[0], check=False
    )
    assert f"{left[1].id} answers" in refused.stderr
    assert status_of(left[0])["leader"] is None

    command("recover", "--force", "--without", ",".join([*ids[:2], lost[2].listen]), node=left[0])
    await_voters(left[1], left)
    for value in saved:
        value.check()
    with pytest.raises(moorings.Unavailable, match="in doubt"):
        worker.lookup("kept", timeout=2)
    command("recover", "--accept", node=left[2])
    for node in lost:
        command("expel", "--dead", node.id, node=left[0])
    assert worker.lookup("kept", timeout=10) == 7
    connect(cluster.add_node()).send("survivor", "hello")
    assert worker.recv(timeout=10).body == "hello"


def test_a_cluster_whose_only_arbiter_is_lost_is_recovered_with_its_values(start, connect):
    cluster = start(3, restart_arbiter=False)
    worker = connect(cluster.nodes[0])
    saved = Saved.put(worker, MB)
    worker.publish("kept", 7, timeout=10)
    cluster.arbiter.kill()
    command("recover", "--force", "--without", cluster.arbiter.id, node=cluster.nodes[1])
    command("recover", "--accept", node=cluster.nodes[0])
    saved.check()
    assert worker.lookup("kept", timeout=10) == 7
