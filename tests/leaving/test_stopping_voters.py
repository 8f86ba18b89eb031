"""A voter that is asked to stop passes on its vote."""

import os
import select
import shutil
import signal
import subprocess
import time

import pytest

import moorings
from support import MOORINGS, SETTLE_SECONDS, arbiter, command, demand, eventually
from support.faults import leader, paused
from support.open_bugs import begin, demand_soon, must_not_raise, side_by_side
from support.recoveries import force_recovery


def test_the_log_outlives_two_stops_while_the_third_voter_is_paused(start, connect):
    stays, *going = start(3, voters=3, memory="64MiB").nodes
    worker = connect(stays)
    with paused(stays.pid):
        time.sleep(0.5)
        for node in going:
            os.kill(node.pid, signal.SIGTERM)
        time.sleep(3.5)
    eventually(lambda: not any(node.running for node in going))
    assert not worker.published(timeout=8)


@pytest.mark.parametrize("voters", [1, 3])
def test_a_stop_keeps_no_vote_for_nodes_that_have_ended(start, voters):
    last, *ended = start(3, voters=voters, memory="64MiB", expel_after=120).nodes
    for node in ended:
        node.kill()
    os.kill(last.pid, signal.SIGTERM)
    eventually(lambda: not last.running, 30)


# A voter that is asked to stop just as another dies.
def test_the_log_outlives_a_stop_just_after_the_arbiters_death(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    stays, goes = cluster.nodes
    (worker := connect(stays)).publish("day", 1)
    how = [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with arbiter(tmp_path, how=how):
        eventually(lambda: len(worker.stats()["voters"]) == 3)
        time.sleep(SETTLE_SECONDS)
    os.kill(goes.pid, signal.SIGTERM)
    eventually(lambda: not goes.running)
    assert worker.lookup("day", timeout=8) == 1


# Two of three voters stop, while the one that stays is paused.
@pytest.mark.slow
def test_the_last_voter_leaves_its_vote_to_an_heir_that_has_just_woken(start, connect):
    def attempt(_):
        cluster = start(3, memory="64MiB", voters=3, copies=3)
        stays = leader(cluster)
        (worker := connect(stays)).publish("step", 7)
        leaving = [node for node in cluster.nodes if node is not stays]
        with paused(stays.pid):
            for node in leaving:
                os.kill(node.pid, signal.SIGTERM)
                time.sleep(0.1)
            time.sleep(4)
        eventually(lambda: not any(node.running for node in leaving))
        with must_not_raise(moorings.Unavailable):
            assert worker.published(timeout=6) == ["step"]

    side_by_side(attempt, range(8))


# A node that starts while the last voter waits for somebody to take its vote.
def test_the_last_voter_gives_its_vote_to_a_node_that_starts_while_it_waits(start, connect):
    cluster = start(3, voters=3, memory="64MiB")
    last, first, silent = cluster.nodes
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={last.listen}", "--memory=64MiB"]
    words += [f"--socket={cluster.directory}/new", f"--secret-file={cluster.secret_file}"]
    words.append("--print-joined")
    with paused(silent.pid):
        time.sleep(5)
        os.kill(first.pid, signal.SIGTERM)
        eventually(lambda: not first.running)
        os.kill(last.pid, signal.SIGTERM)
        time.sleep(0.5)
        assert last.running
        with subprocess.Popen(words, stdout=subprocess.PIPE) as new:
            has_joined = select.select([new.stdout], [], [], 8)[0]
            new.kill()
    demand(has_joined, "the node that could have taken the vote was turned away")


# Added hosts that are closed after a founder that had all the votes, and no arbiter.
@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:these hosts have stopped")
def test_added_hosts_close_soon_once_all_voters_are_closed(start):
    first = start(3, voters=3, copies=1)
    added = start(1, join=first.join, secret_file=first.secret_file, copies=1)
    with moorings.connect(added.nodes[0].address) as worker:
        worker.publish("day", worker.put(bytes(1 << 20)))
    first.close()
    closing = begin(added.close)
    try:
        demand_soon(closing.done, 15, "the added hosts are still closing")
    finally:
        added.nodes[0].kill()
        closing.result(90)


# A cluster whose hosts vote goes on once the LocalCluster that founded it is closed.

DATA = bytes(1 << 20)


@pytest.mark.slow
def test_added_hosts_hand_over_to_a_cluster_that_outlives_its_founder(start, connect, tmp_path):
    first = start(1, voters=5, copies=1)
    secret = shutil.copy(first.secret_file, tmp_path / "secret")
    leaving, staying = (start(n, join=first.join, secret_file=secret, copies=1) for n in (1, 3))
    try:
        reader = connect(staying.nodes[0])
        eventually(lambda: len(reader.stats()["voters"]) == 5)
        os.kill(first.nodes[0].pid, signal.SIGTERM)
        eventually(lambda: not first.nodes[0].running)
        first.close()
        with moorings.connect(leaving.nodes[0].address) as writer:
            writer.publish("day", writer.put(DATA))
        with paused(*(node.pid for node in staying.nodes)):
            closing = begin(leaving.close)
            time.sleep(8)
        closing.result(30)
        with must_not_raise(moorings.ValueLost, moorings.Unavailable, moorings.Timeout):
            assert reader.lookup("day", timeout=4).fetch(timeout=4) == DATA
    finally:
        for node in staying.nodes:
            node.kill()


@pytest.mark.slow
def test_added_hosts_hand_over_to_a_cluster_that_was_recovered(start, connect, tmp_path):
    first = start(1, copies=1)
    secret = shutil.copy(first.secret_file, tmp_path / "secret")
    leaving, staying = (start(1, join=first.join, secret_file=secret, copies=1) for _ in range(2))
    (heir,) = staying.nodes
    try:
        first.close()
        force_recovery(heir, without=[first.arbiter, *first.nodes])
        command("recover", "--accept", node=heir)
        with moorings.connect(leaving.nodes[0].address) as writer:
            writer.publish("day", writer.put(DATA))
        with paused(heir.pid):
            closing = begin(leaving.close)
            time.sleep(8)
        closing.result(30)
        assert connect(heir).lookup("day", timeout=15).fetch(timeout=15) == DATA
    finally:
        heir.kill()


@pytest.mark.slow
def test_a_voter_keeps_its_values_if_their_heir_dies_while_it_waits_to_resign(start, connect):
    leaver, heir = (cluster := start(2, voters=3, memory="64MiB")).nodes
    maker = connect(leaver)
    handle = maker.put(value := bytes(100_000))
    reader = connect(third := cluster.add_node())
    eventually(lambda: len(reader.stats()["voters"]) == 3)
    maker.send(reader, handle)
    handle = reader.recv(timeout=30).body
    maker.close()
    time.sleep(SETTLE_SECONDS)
    with paused(third.pid):
        os.kill(leaver.pid, signal.SIGTERM)
        eventually(lambda: "stops once another has its vote" in leaver.log.read_text())
        heir.kill()
        eventually(lambda: "no host has answered that is not stopping" in leaver.log.read_text())
    eventually(lambda: third.id in handle.hosts, 60)
    leaver.kill()
    assert handle.fetch(timeout=60) == value
