"""Who votes, how a cluster is founded by hand, and how it is recovered."""

import contextlib
import json
import os
import signal
import subprocess
import time
from types import SimpleNamespace

import pytest

import moorings
from faults import Saved, Traffic, leader, paused
from moorings._cluster import status_of
from support import MB, MOORINGS, await_stats, command, eventually, free_port, is_gone, takes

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
        node.restart()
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


def test_one_of_two_hosts_goes_on_once_the_other_is_said_to_be_dead(start, connect):
    cluster = start(2, voters=5)
    lost, left = cluster.nodes
    worker = connect(left)
    worker.publish("kept", 7, timeout=10)
    lost.kill()
    eventually(lambda: status_of(left)["missing_voters"] == [lost.id])
    with pytest.raises(moorings.Unavailable, match=lost.id):
        worker.lookup("kept", timeout=1)
    command("expel", "--dead", lost.id, node=left)
    assert worker.lookup("kept", timeout=10) == 7
    assert status_of(left)["voters"] == [left.id]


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

    refused = command("recover", "--without", ",".join(ids[:2]), node=left[0], check=False)
    assert refused.returncode != 0
    assert f"no answer from {ids[2]}" in refused.stderr
    refused = command(
        "recover", "--without", ",".join([*ids, left[1].id]), node=left[0], check=False
    )
    assert f"{left[1].id} answers" in refused.stderr
    assert status_of(left[0])["leader"] is None

    command("recover", "--without", ",".join([*ids[:2], lost[2].listen]), node=left[0])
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


def test_recover_is_refused_while_the_log_has_a_leader(start):
    cluster = start(3, voters=5)
    before = status_of(cluster.nodes[0])
    refused = command("recover", node=cluster.nodes[0], check=False)
    assert refused.returncode != 0
    assert "nothing to recover" in refused.stderr
    after = status_of(cluster.nodes[0])
    assert (after["voters"], after["leader"]) == (before["voters"], before["leader"])


def test_a_cluster_whose_only_arbiter_is_lost_is_recovered_with_its_values(start, connect):
    cluster = start(3)
    worker = connect(cluster.nodes[0])
    saved = Saved.put(worker, MB)
    worker.publish("kept", 7, timeout=10)
    cluster.arbiter.kill()
    command("recover", "--without", cluster.arbiter.id, node=cluster.nodes[1])
    command("recover", "--accept", node=cluster.nodes[0])
    saved.check()
    assert worker.lookup("kept", timeout=10) == 7


@pytest.fixture
def by_hand(tmp_path):
    """Three addresses, and a way to start a node at one of them that waits for a cluster."""
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text(os.urandom(32).hex())
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(3)]
    with contextlib.ExitStack() as stack:

        def start(number, *flags, join=addresses):
            socket = tmp_path / f"{number}.sock"
            socket.unlink(missing_ok=True)
            listen = addresses[number] if number < len(addresses) else "127.0.0.1:0"
            words = [f"--listen={listen}", f"--socket={socket}", f"--secret-file={secret}"]
            words += [f"--join={','.join(join)}", *(flags or ["--memory=64MiB"])]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
            process = stack.enter_context(subprocess.Popen([MOORINGS, "node", *words], **pipes))
            stack.callback(process.kill)
            eventually(lambda: socket.exists() or process.poll() is not None)
            return SimpleNamespace(address=str(socket), process=process)

        yield SimpleNamespace(addresses=addresses, start=start)


def await_ready(nodes):
    for node in nodes:
        assert (line := node.process.stdout.readline()), node.process.stderr.read()
        node.id = json.loads(line)["node"]


def refusal_of_init(node):
    refused = command("init", node=node, check=False)
    assert refused.returncode != 0
    return refused.stderr


def test_init_founds_one_cluster_only_when_every_join_address_answers(by_hand):
    nodes = [by_hand.start(0), by_hand.start(1)]
    assert f"no answer from {by_hand.addresses[2]}" in refusal_of_init(nodes[0])
    nodes.append(by_hand.start(2))
    assert f"first of the --join addresses, {by_hand.addresses[0]}" in refusal_of_init(nodes[1])
    command("init", node=nodes[0])
    await_ready(nodes)
    await_voters(nodes[2], nodes)
    for node in nodes:
        assert "in a cluster already" in refusal_of_init(node)


def test_init_is_refused_if_a_node_has_other_settings(by_hand):
    nodes = [by_hand.start(0), by_hand.start(1), by_hand.start(2, "--memory=64MiB", "--copies=3")]
    assert f"{by_hand.addresses[2]} has another" in refusal_of_init(nodes[0])


def test_a_joiner_with_other_settings_exits_and_changes_nothing(by_hand):
    join = by_hand.addresses[:1]
    founder = by_hand.start(0, join=join)
    command("init", node=founder)
    await_ready([founder])
    for flags in (["--arbiter", "--expel-after=5"], ["--memory=64MiB", "--copies=3"]):
        joiner = by_hand.start(1, *flags, join=join).process
        assert joiner.wait(10) != 0
        assert "founded with another" in joiner.stderr.read()
    status = status_of(founder)
    assert (status["voters"], list(status["hosts"])) == ([founder.id], [founder.id])


def test_arbiters_restarted_at_every_join_address_are_invited_back(by_hand):
    join = by_hand.addresses[:1]
    arbiter = by_hand.start(0, "--arbiter", join=join)
    hosts = [by_hand.start(number, join=join) for number in (1, 2)]
    command("init", "--voters=3", node=arbiter)
    await_ready([arbiter, *hosts])
    await_voters(hosts[0], [arbiter, *hosts])
    arbiter.process.kill()
    arbiter.process.wait()
    time.sleep(2)
    successor = by_hand.start(0, "--arbiter", join=join)
    assert "in a cluster already" in refusal_of_init(successor)
    await_ready([successor])
    assert successor.id != arbiter.id
    await_voters(hosts[0], [successor, *hosts])
