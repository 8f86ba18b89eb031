"""A drain that is still copying outlasts a short time with no leader."""

import subprocess
import time

import pytest

from operations.test_drains_whose_leader_returns import slow_long_packets_from
from support import MB, MOORINGS, demand, noise
from support.faults import paused
from support.network import isolated
from support.open_bugs import publish_on


def play(start, connect, seconds_without_leader=7):
    nodes = start(5, memory="256MiB", voters=3, expel_after=2).nodes
    voters = [it for it in nodes if it.id in connect(nodes[0]).stats()["voters"]]
    leaving, owner = (it for it in nodes if it not in voters)
    publish_on(owner, leaving, "sst", noise(120 * MB))
    worker = connect(leaving)
    time.sleep(1)
    slow_long_packets_from(owner, leaving)
    words = [MOORINGS, "drain", f"--node={leaving.address}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as drain:
        time.sleep(13)
        targets = [it["to"] for it in worker.stats()["repairs"]]
        voters.sort(key=lambda it: it.id in targets)
        with paused(*(it.pid for it in voters[:2])):
            time.sleep(seconds_without_leader)
        said = drain.communicate(timeout=90)[1]
    demand(drain.returncode == 0, said)


@pytest.mark.slow
@isolated
def test_a_long_drain_outlasts_a_few_seconds_with_no_leader(start, connect, tmp_path):
    play(start, connect)
