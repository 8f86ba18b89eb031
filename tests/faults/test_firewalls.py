"""A firewall that rejects connections is a cut, and shows no node to have ended."""

import concurrent.futures
import json
import time

import pytest

import moorings
from support import command, eventually, takes
from support.faults import paused
from support.network import cut_off, heal, isolated

pytestmark = pytest.mark.slow

# Each lets its own answers pass.
VERDICTS = ["meta l4proto tcp reject", "tcp flags & rst == 0 reject with tcp reset"]
with_each_verdict = pytest.mark.parametrize("verdict", VERDICTS, ids=["rejected", "reset"])
in_each_shape = pytest.mark.parametrize("count", [None, 5], ids=["arbiter", "voters"])


def rest_of(cluster, node):
    return [other for other in (*cluster.nodes, cluster.arbiter) if other and other is not node]


@with_each_verdict
@in_each_shape
@isolated
def test_a_host_behind_a_firewall_takes_itself_for_no_quorum(
    start, connect, tmp_path, verdict, count
):
    cluster = start(3, voters=count)
    node = cluster.nodes[-1]
    reader, publisher = connect(node), connect(cluster.nodes[0])
    cut_off([node], rest_of(cluster, node), verdict)
    with paused(node.pid):
        publisher.publish("checkpoint", "day 7", timeout=20)
    with pytest.raises(moorings.Unavailable):
        reader.published(timeout=8)
    heal()
    assert reader.lookup("checkpoint", timeout=10) == "day 7"


@with_each_verdict
@in_each_shape
@isolated
def test_a_host_that_restarts_behind_a_firewall_founds_no_second_cluster(
    start, tmp_path, verdict, count
):
    def cluster_of(node):
        return json.loads(command("status", "--json", node=node).stdout)["cluster"]

    cluster = start(3, voters=count, expel_after=6)
    node, before = cluster.nodes[0], cluster_of(cluster.nodes[0])
    node.kill()
    cut_off([node], rest_of(cluster, node), verdict)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        joined = pool.submit(node.restart, repaired=False)
        eventually(lambda: "found no cluster" in command("status", node=node, check=False).stderr)
        assert command("init", node=node, check=False).returncode != 0
        assert not concurrent.futures.wait([joined], 8).done
        heal()
        joined.result(30)
    assert cluster_of(node) == before


@isolated
def test_names_work_soon_after_a_long_silent_cut_has_healed(start, connect, tmp_path):
    """By then TCP has backed off so far that only new connections are quick enough."""
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    cut_off([cluster.arbiter], cluster.nodes)
    time.sleep(14)
    heal()
    with takes(at_most=3):
        assert worker.published(timeout=20) == []


@isolated
def test_status_names_the_pairs_between_which_only_short_packets_pass(start, connect, tmp_path):
    cluster = start(3)
    *sound, walled = cluster.nodes
    worker = connect(sound[0])
    assert worker.stats()["walled_off_pairs"] == []
    cut_off([walled], sound, "meta length > 4000 drop")
    pairs = {frozenset([walled.id, node.id]) for node in sound}
    eventually(lambda: set(map(frozenset, worker.stats()["walled_off_pairs"])) == pairs, 30)
    assert "walled off" in command("status", node=sound[1]).stdout
    heal()
    eventually(lambda: worker.stats()["walled_off_pairs"] == [], 30)
